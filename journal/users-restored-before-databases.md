# A restored user took the names of databases that were not restored yet

- **Found by** a model-run test of the operator's tools.
- **Symptom.** During a full restore, an application with `autoCreateRegion` read databases of the backup as empty. Its first
  write created the name, and the restore then refused that database. This hit 4 of 2,000 databases.
- **Cause.** A backup has the users before the databases, and the restore kept that order.
- **Fix.** The restore creates the users last. A model-run test of that change showed the same effect for a database whose
  restore had failed (`incomplete_restores.py`). After such a failure, users are created without `autoCreateRegion`, and reported.
- **Cost.** Applications can log in only at the end, and a restore that stops early creates no user. A user that already exists
  in the target can still create any name that its roles permit.
- **Test.** `restored_users.restore_beside_automatic_creation`, which failed 6 of 6 runs without the fix.
