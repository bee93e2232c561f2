# A retry with a concurrent write's `txnNumber` was stored twice

- **Found by** a model-run test of retries and reruns.
- **Symptom.** One session of Node.js or asynchronous PyMongo sent two writes at once, to two databases. The first one's reply was
  lost, its retry succeeded, and its `$inc` was stored twice.
- **Cause.** Both drivers give each attempt the session's current number. The first database had no record of that number.
- **Fix.** The registry has the hash of a session's previous write to each database, and the databases of its current number. A
  front refuses an equal write with 6, before sending it, if another database has its number and the previous write had a
  disconnect or an error. For Node.js it also suffices that no number is unused, since only a retry can then share one.
- **Test.** `tests/test_equal_writes.py`, `repeated_writes.retry_with_number_of_sibling`.
- **Cost.** Up to four more facts for each session of these drivers, and a local round trip for a write that equals the previous
  one. A session with concurrent writes to two databases can get 6 for an intended repetition after a disconnect or an error.
- **Second fix.** The refusal itself counted as a failed write, so in a model-run test a loop of equal writes never succeeded again.
  It is no longer registered (`false_verdicts.write_pairs_after_idle_timeout`).
- **Open:** a retry that arrives before the other write. The server has then seen a write, a disconnect, and an equal write with
  the next number. A loop of equal increments sends the same after an idle timeout or a front's restart, so a refusal would fail
  it. MongoDB 7 stores that retry twice too. `repeated_writes.retry_with_number_of_delayed_sibling` is an expected failure.
- **Not covered,** by reading: a third write to the first database in between, attempts through different regions, and a front's
  crash unless the driver is Node.js and has left no number unused.
