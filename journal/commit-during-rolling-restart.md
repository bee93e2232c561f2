# A rolling restart aborted a transaction

- **Found by** a model's run of all tests: `test_rolling_restart_fails_no_command` once got error 251.
- **Cause,** from reading: a commit required a majority of stores that remember its start. A store that has just
  restarted may have missed the start, and the next one to stop forgets it.
- **Fix.** The requirement is undone for synchronous PyMongo without an object mapper. That driver cannot start a
  transaction twice, so its application has seen the error of any statement that another front refused.
- **Cost.** If that application commits anyway, and the stores have lost the record, the other statements commit.
- **Open.** Other drivers can still get the retryable 251. No test forces either order.
