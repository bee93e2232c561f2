# An outdated heartbeat let a retry run twice

- **Found by** a model-run test of the fixes of sessions. Release 0.4.0 has it too.
- **Symptom.** Asynchronous PyMongo wrote to two databases at once, and a connection was reset 1.2 s after its lost reply. The retry was applied again.
- **Cause.** An open connection counted as proof that the client has the reply once any worker had responded, and the inquirer's own always has. The state came
  from a relay, whose heartbeat predated the close.
- **Fix.** Only the worker of the first attempt can confirm an open connection. Without its response the write may be a retry.
- **Test.** `test_python_retry_after_a_late_reset`.
- **Cost.** Such a write waits for that worker, and reports an unknown outcome if it is silent and the session has used another database.
