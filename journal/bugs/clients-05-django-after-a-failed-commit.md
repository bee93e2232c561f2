# Django lost atomicity after a failed commit without a write

- **Found by** a model-run test of clients and connectors.
- **Symptom.** After the failed commit of a read-only block, the thread's later `atomic` blocks ran outside any transaction, and one
  that raised kept its update.
- **Cause.** Django keeps the session of a failed commit. The front refused its writes only if it had a write mark.
- **Fix.** Every reply in a transaction of Django has the mark, also a failed commit on a front that does not know the transaction. Its
  abort removes the mark, since the backend then ends the session. Django saves whole documents, so the mark no longer refuses its next
  transaction.
- **Test.** `test_django_after_failed_read_only_commit`, `test_django_after_caught_conflict`.
- **Cost.** The thread's writes get 112 after any failed commit, until `connection.close_pool()`.
