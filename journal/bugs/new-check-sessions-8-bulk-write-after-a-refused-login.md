# After a refused login, PyMongo's mixed `bulk_write` skipped requests

- **Found by** a model-run test of the fixes of sessions and drivers.
- **Symptom.** With the user at its share of connections on one of two fronts, `bulk_write([InsertOne, UpdateOne])` succeeded without
  its update.
- **Cause.** The [fix of the commit's error](clients-08-commit-reported-as-146.md) gave that login `RetryableWriteError`. PyMongo's retry
  of a bulk write that has sent nothing covers [only the first request type](k59-mixed-bulk-write-after-a-failed-connection.md). 0.4.0
  had the same label for a user that the front cannot look up.
- **Fix.** For PyMongo and Motor no failed login has the label. The code stays 6, so a commit's result stays unknown.
- **Failed attempt.** The source of PyMongo 4.11 adds the label itself to a login's 6. Versions before 4.21 therefore get 50, which is
  unknown for a commit too, and which they never retry.
- **Test.** `test_mixed_bulk_write_after_refused_login`, `classify_the_retry_after_a_failed_login`.
- **Cost.** PyMongo no longer repeats a write on another front after a refused login, and before 4.21 no read or commit either.
