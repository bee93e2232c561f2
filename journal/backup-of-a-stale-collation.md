# A restored backup lost the documents that a stale collation had kept

- **Found by:** A model-run test of the [fix of unknown collation origins](unknown-collation-origin.md).
- **Symptom:** A `drop` under an earlier release had left a declared TTL with a string range its inherited collation. A restore of the
  database's backup exited with 0, and the TTL deleted 100 of 100 documents.
- **Cause:** The restore omitted the schema's index, and the first adoption built it with the simple collation.
- **Fix:** The restore sends that index. The first adoption suspends a TTL that inherits the simple collation, if it thereby matches
  documents that the restored one excludes.
- **Tests:** `keep_the_documents_of_a_backup_whose_ttl_has_a_stale_collation`, and the fault case `unadopted_collations.backup_of_stale_range_ttl`.
- **Cost:** The TTL deletes nothing until the schema's next version, also if a version since the backup has removed the index's own collation.
- **Later:** A backup of the restored database [did not record the suspension](backup-of-a-ttl-suspended-for-its-collation.md).
