# A schema change during a backup

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A restore into a new cluster exited with 0, and a database had no documents, no validator and no unique
  index.
- **Cause:** The backup read each schema once, while each database adopted the newest version when it was read. The
  restore gave it the older copy, whose TTL index deleted the documents.
- **Fix:** The backup reads the schema after each snapshot, and appends an entry for a schema that has changed. The
  restore creates the newest definition in the file. An older file has no versions, so the restore compares the database
  with the copy, and restores it without its schema, with a warning, if it would lose something.
- **Tests:** `test_restore_definitions.py::test_schema_changes_during_the_backup`, and the unit test in
  `src/backup/definitions.rs`.
- **Cost:** Backup format 3. One catalog read per database, which concurrent databases share. Creating a schema reads
  all entry headers once. In an older file, a database that had not finished adopting the copy can look the same, and is
  then restored without its schema too.
- **Later:** A model-run check of this fix lost documents under a schema that an older file, or an older entry of the
  same file, had created. Schema entries are now restored last. Unless the cluster's definition equals the backup's or
  has a higher version, no TTL becomes shorter, and a TTL index that the database lacked makes it lose its schema
  instead of its documents (`test_older_schema_of_the_target_deletes_nothing`). That was
  [not enough across clusters](restore-under-unrelated-schema.md).
