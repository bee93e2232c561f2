# A stopping front let Mongoose push an element twice

- **Found by** a model-run test of clients, during the fixes.
- **Symptom.** After SIGTERM of one of two fronts, 1 to 4 of 20 transactions stored their one pushed element twice.
- **Cause.** The rejection with 91 preceded the transaction's guard, so it had a label and no mark. The same held for a missing
  revocation proof and a full session table.
- **Fix.** A mapper's statement is inspected before any check can fail it, and the labelled failure of a first statement creates the
  guard.
  Where a full session table permits no guard, the failure of a possible save loses its label.
- **Test.** `test_push_at_stopping_front`.
- **Cost.** Such a save of an outside array gets 91 without a retry.
