# Mongoose behind `setClient` committed without its first save

- **Found by** a model-run test of the fixes of sessions and drivers. 0.4.0 has it too.
- **Symptom.** An order from `create()` or a projected read was saved, and then a counter's save had a conflict. The rerun committed
  without the order.
- **Cause.** Only the second save revealed the mapper, and writes counted only from then on.
- **Fix.** The attempt records each acknowledged write of a client that may hide Mongoose, and the guard adopts that at the recognition.
- **Open.** A transaction in which no write reveals the mapper is unprotected.
- **Test.** `test_save_before_recognition_of_mongoose`.
