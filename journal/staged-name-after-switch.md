# A staged name reached the live database

- **Found by** a model-run test of regions and a model-run review of the code.
- **Symptom.** After `commitStagedDatabase`, a user with only `restore` read and emptied the live database, by the
  staged name or in an open transaction.
- **Cause.** The switch keeps the database's id and home, so cached routes stayed valid.
- **Fix.** A front confirms a staged name at the catalog before every delivery, and cancels a slow request whose name
  has gone. A leader that has seen the final name refuses the staged one and ends its transactions.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** One round trip to the catalog for each request of a restore.
- **Not covered.** A single request that the network delays until the live database has been used and then idle for 3 s.
