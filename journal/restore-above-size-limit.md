# A backup above the size limit could not be restored

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A schema's index took a database past `max_database_bytes`. The restore of its backup failed with 14031.
- **Cause:** An adoption is exempt from the limit, but a restore's inserts, which also write the index entries, are not.
- **Fix:** After 14031 the restore inserts the documents first, and builds the indexes without the limit. Limiting
  adoptions instead would leave existing backups unrestorable, and let a full database escape a unique index.
- **Tests:** `test_restore_definitions.py::test_database_that_its_schema_took_past_the_size_limit_is_restored`.
- **Cost:** Such a database is copied up to three times.
