# mongorestore left a collection without its unique index

- **Found by:** A model-run check of the fix for [`create`](create-on-declared-collection.md).
- **Symptom:** If the schema had changed an index since the dump, `mongorestore --drop` exited with 1 after the documents,
  and the collection lacked its own indexes.
- **Cause:** `drop` keeps the schema's index, and its conflict with the dump's failed the whole `createIndexes`.
- **Fix:** `mongorestore` sends `ignoreUnknownIndexOptions`. With it, an index that conflicts with the schema's is skipped,
  as if the database had adopted the new version after the restore. Without it, the conflict is still an error.
- **Tests:** `test_schema_ownership.py::test_dump_is_restored_after_the_schema_has_changed_an_index`.
- **Cost:** A skipped index is not reported.
- **Later:** A model-run check found that the first version also skipped an index whose TTL the schema had shortened, so
  `mongorestore` exited with 0 while its documents expired. An index that expires more than the dump's is a conflict again
  (`test_restore_of_a_dump_fails_if_the_schema_expires_more`). The schema's TTL still deletes the restored documents, and the
  collection's own indexes are then not built.
- **Open:** The restore still fails if the dump's index is unique, and the schema's index of that name is not or has
  another key, filter or collation. A dump does not say who owned an index, so skipping it could silently lose a constraint.
  Building the others and then failing would make `createIndexes` partial.
  `test_dump_is_restored_after_the_schema_has_removed_uniqueness` is expected to fail.
