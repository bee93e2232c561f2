# A backup recreated a dropped database

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A database that was dropped during a backup existed again afterwards, if the backup's user could write
  and had `autoCreateRegion`.
- **Cause:** The first statement of such a user's transaction creates a missing database.
- **Fix:** The backup's first statement is `getLatestTimestamp`, which fails with 26 instead.
- **Tests:** `test_restore_definitions.py::test_databases_change_between_the_listing_and_their_snapshots`.
- **Cost:** None.
