# An applied commit was reported as error 146

- **Found by** a model-run test of clients and connectors.
- **Symptom.** The retry of a commit logged in at a front where its user had its share of connections, and got 146 without a label.
- **Cause.** A driver reports a login's error as that of the request.
- **Fix.** That login gets 6 with `RetryableWriteError`, as does one that cannot be verified. PyMongo gets
  [no label](new-check-sessions-8-bulk-write-after-a-refused-login.md). At the limit of request memory, a
  commit's connection closes without a reply, and a retryable write's 146 has `NoWritesPerformed`.
- **Test.** `test_commit_retry_at_connection_limit`, `deny_no_earlier_attempt_of_a_commit_or_write_at_the_memory_limit`.
- **Cost.** A first attempt gets the unknown outcome too. Its message names the limit.
- **Failed attempt.** Code 6 for every client broke `backup` and `restore`, which wait for a connection at 146. `hearthdb-client` keeps
  that code, with the label (`test_restore_with_few_connections`, `test_backup_with_few_connections`).
