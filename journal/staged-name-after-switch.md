# A staged name reached the live database

- **Found by** a model-run test of regions and a model-run review of the code.
- **Symptom.** After `commitStagedDatabase`, a user with only `restore` read and emptied the live database, by the
  staged name or in an open transaction.
- **Cause.** The switch keeps the database's id and home, so cached routes stayed valid.
- **Fix.** A front confirms a staged name at the catalog before every delivery, and cancels a slow request whose name
  has gone. A leader that has seen the final name refuses the staged one and ends its transactions.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** One round trip to the catalog for each request of a restore.
- **Second fix.** A model-run check delayed a deletion until the live database had been idle, so that the leader had
  forgotten its final name. New work under a staged name now carries a token of the leader's in-memory state, which the
  front reads before it confirms the name. State that is newer than the switch never matches. That costs a second
  delivery after each idle period (`crates/transaction/tests/leader/outcomes.rs`).
- **Rejected.** A stored flag would need a log entry for the first read of every database.
