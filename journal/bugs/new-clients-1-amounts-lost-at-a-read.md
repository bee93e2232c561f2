# A rerun that failed at a read let Mongoose store `$inc` twice

- **Found by** a model-run test of clients, during the fixes.
- **Symptom.** A save of `$inc: 5` had a conflict, a move ended the second attempt at a read, and the third committed `$inc: 10`.
- **Cause.** Each failure built its mark from the failing request alone, and a read has no amounts.
- **Fix.** A mark keeps the previous one's digest until another write is rejected.
- **Test.** `test_increment_after_interrupted_rerun`.
- **Cost.** None.
