# An unparsable statement left its transaction open

- **Found by** a model-run test of transactions.
- **Symptom.** A callback caught the error of a document that was 210 levels deep, and the other statements committed.
- **Cause.** The front failed the request before it knew the transaction.
- **Fix.** It reads the session fields of a rejected message from the top-level elements alone. Every early refusal
  aborts the transaction.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** None.
