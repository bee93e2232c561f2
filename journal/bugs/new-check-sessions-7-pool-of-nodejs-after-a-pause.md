# After a pause of the stores, Node.js threw `MongoPoolClearedError` without a retry

- **Found by** a model-run test of the fixes of sessions and drivers.
- **Symptom.** A transaction that was idle during a pause of 3 s failed at its next statement. 0.4.0 commits it.
- **Cause.** The 91 that [ends a `hello` stream](clients-01-drivers-select-a-stopped-front.md) paused the pool until the next check, which
  a pinned transaction does not request.
- **Fix.** For Node.js that error has an outdated `topologyVersion`. The driver ignores it, keeps its pool, and polls.
- **Rejected by reading the drivers.** Node.js takes a successful last reply for an error too. For PyMongo it could make the isolated front
  selectable again before a delayed `hello` has been measured. So PyMongo keeps the plain error: it checks again at once, and labels the
  error of a paused pool as transient.
- **Test.** `test_statement_after_pause_of_all_stores`, `end_only_the_stream_of_nodejs_with_an_outdated_version`.
- **Cost.** As with 0.4.0, such a client notices the front's exit only at its next check, until it streams again.
