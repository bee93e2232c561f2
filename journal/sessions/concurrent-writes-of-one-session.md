# One of two concurrent writes of a session was dropped

- **Found by** a model-run test of the drivers.
- **Symptom.** `Promise.all` of two writes with one session, outside a transaction: both succeeded, and one was stored.
- **Cause.** The Node.js driver gives both the same `txnNumber`, and the store replayed the first reply.
- **Fix.** An outcome record (version 2) has a hash of its command, and another command gets 6. An equal command differs
  from a retry only in that the first one's connection stays open. For Node.js and asynchronous Python, a front
  registers a disconnect or error at once, and an open connection after 2 s. A second attempt within that time waits for
  either, and gets 6 if the connection stayed open.
- **Test.** `tests/test_session_identity.py`, `tests/node/sessions.test.js`.
- **Cost.** After a front's crash such a driver's retry takes 2.3 s. A prompt retry reports an unknown outcome if the
  first front does not see the disconnect within 2 s, or if its arguments have changed.
- **Second fix.** A model-run check lost writes with `maxIdleTimeMS` 500, whose disconnect counted as a failure, or as a
  crash if the connection had carried another request. A disconnect now counts only within 250 ms of the second attempt,
  which otherwise gets 6 (`tests/test_reruns.py`).
- **Third fix.** A model-run check lost an equal write that arrived 3.5 s late. Both drivers increment `txnNumber` for
  each write, so two share a number only if a lower one stays unused, and the registry now tracks that. Without an unused
  number, a second attempt is a retry and is answered at once, which also ends the cost above. If the previous number is
  unused, it gets 6. Only after an older gap does the disconnect decide, and an open connection then always gives 6.
  Attempts that got an error do not count. Tests: `test_late_equal_write_is_not_acknowledged` and the one before it.
- **Its cost.** One more message to each voter per write or transaction of these drivers, and a second record per session.
  A real retry gets 6 if it follows an empty transaction or a change of region, or if the record is lost and the previous
  number went to another front than its attempts.
- **Fourth fix.** A model-run check got 6 for retries after a failed write and after a rolling restart. A number now counts
  as used on arrival, and a front adds its own knowledge of the previous one (`tests/test_registry_loss.py`). The same
  check lost an equal write whose record a third write had replaced. A superseded write now counts as a second attempt
  (`refuse_an_equal_write_whose_record_a_higher_number_has_replaced`), so it can get 6 although it is stored.
- **Fifth fix.** Equal writes through fronts of two regions met in no registry, and both were acknowledged. A remote front
  now copies the write's record and the session's numbers to the home's registry, in parallel with the write, and later
  reports there how the attempt has ended. A first version omitted that report, and still acknowledged both writes after an
  older gap. Test: `test_equal_write_through_another_region_is_acknowledged_only_as_a_retry`.
- **Its cost.** Three messages to each of the home's voters for a remote write of these drivers, whose reply waits for the
  first two. A real retry through another region gets 6 if neither registry knows the previous number.
- **Not covered.** Equal writes after an older gap, if the first one's connection closes or its front fails: a real retry
  in a session that once ran an empty transaction sends the same. Refusing both would end the retries of that session.
  Asynchronous PyMongo and Motor [need no gap](bugs.md#one-of-two-equal-writes-that-began-a-pymongo-session-was-dropped). Also equal writes through two regions
  with [a move between them](bugs.md#equal-writes-through-two-regions-were-missed-on-a-stale-route).
- **Kept.** A model-run test of clients found that Rust, Ruby and Perl rebuild a command for its retry, which then gets 6.
  Rust generates a new `_id` and reports it as inserted, so replaying the reply would return an id that is not stored.
- **Failed attempt.** Refusing the other command with 117 misreported an applied write whose argument object had changed
  before its retry. A window of 200 ms was shorter than a remote client's login.
