# A reader's refused commands made `dropUser` fail

**Found by.** A model-run test of access control.

**Symptom.** Refused commands of 1 MB filled the queue of a slowly read log, and the front then refused every control command with 96.

**Cause.** All users and commands shared one limit, and a refusal logged up to 1 MiB.

**Fix.** While the log's reader lags, each user but `root` may queue 16 MiB. Revocations have a separate share for each sender, and pass a
full log. A refused command of any user but `root` logs at most 16 KiB. A rate limit on refusals was not built: it would drop records
although the log keeps up, and accepted commands fill a log too.

**Test.** `test_reader_cannot_block_its_own_revocation` and `test_revocations_pass_a_log_that_is_not_read`.

**Cost.** A user that has queued 16 MiB is refused until the reader has caught up. Four such users still stop the others' control commands,
except revocations.
