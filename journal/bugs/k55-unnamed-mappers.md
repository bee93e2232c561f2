# A mapper without a name, or a rerun without a statement, loses a save

- **Found by** earlier model-run tests. It stays open, except for [Mongoose with `setClient`](clients-04-mongoose-without-its-name.md).
- **Symptom.** Bunnet or ODMantic reruns after a conflict at the commit, and omits the save of a document from outside.
- **Why no fix is possible.** Their handshake, requests and documents are those of plain PyMongo, whose conflicts `with_transaction`
  must retry. A plain rerun may rightly write less. Giving every client the mappers' rules would end all retries after a write, and let
  any slow client delay other writers by 250 ms. A rerun that sends no statement, or the application's repetition in a new session,
  gives a server nothing to refuse.
- **Test.** `test_unnamed_mapper_with_conflict` is an expected failure.
- **Review by a second model.** The argument holds: a plain program can send the same requests, and its rerun must commit.
