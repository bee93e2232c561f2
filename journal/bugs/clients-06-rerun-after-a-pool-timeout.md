# Beanie reran after a save if its pool was busy

- **Found by** a model-run test of clients and connectors.
- **Symptom.** With `waitQueueTimeoutMS`, `with_transaction` succeeded without the save of a document from outside.
- **Cause.** PyMongo labels that timeout as transient and keeps its connections, so its abort equals the application's own.
- **Fix.** [No abort removes the mark](clients-02-abort-removes-the-mark.md), which also has the cost.
- **Test.** `test_beanie_wait_queue_timeout`.
