# A restored database did not know which indexes inherit their collation

- **Found by:** A model-run test of the [fix of unknown collation origins](unknown-collation-origin.md).
- **Symptom:** In a restored database with a `schemaError`, `mongorestore --drop` exited with 0 and left 1 of 100 documents under a declared
  unique index with a string range. `drop` could also fail with 20. The original database did neither.
- **Cause:** The backup lacked each index's `CollationOrigin`, so `drop` and `create` took it from a version that the database had not adopted.
- **Fix:** The listing for a backup has `inheritsCollation` and `droppedCollation`, and `restoreCollection` stores them.
- **Tests:** `keep_a_declared_collation_in_a_drop_after_a_restore` and the two tests after it, and the fault cases
  `unadopted_collations.dump_after_early_collation_removal`, `collated_dump_beside_schema_error` and `known_issues.collated_drop_beside_schema_error`.
- **Cost:** Two optional fields in the backup.
- **Open:** Earlier releases stored neither the origin nor the adopted definition. It stays unknown in their databases and backups until an
  adoption succeeds. The three cases have variants with an upgrade in `unadopted_collations`, which are expected failures.
