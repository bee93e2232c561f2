# A mapper's new session is refused after `advance_operation_time`

- **Found by** a model-run test of the fixes of sessions and drivers.
- **Symptom.** After an aborted insert, each new session that continued the previous one's `operation_time` got an unlabelled 112.
  0.4.0 commits them.
- **Cause.** That time is the write mark, and the pool returns the same `lsid`.
- **Why no fix is possible.** The driver's rerun after an error of its own sends an insert, an abort, and a first statement with the next
  `txnNumber` and the last reply's time. This program sends the same bytes. Accepting them [loses a save](clients-02-abort-removes-the-mark.md),
  which is worse than this error, so that fix stays.
- **Failed attempt,** on paper. The refusal could remove the mark, and so end the chain after one session. But a concurrent statement's
  network error can then start a rerun without a mark.
- **Second attempt,** on paper. The proof of a [delivered refusal](leads-06-resets-outlast-a-mark.md) ends such a chain for a shared read
  concern, which keeps the former mark. Here each session continues the refusal's own mark, as the refused object's rerun does.
- **Open.** The error and the manual name the cause.
- **Test.** `test_new_sessions_after_own_abort` is an expected failure.
