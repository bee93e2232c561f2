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
  (`test_restore_of_a_dump_fails_if_the_schema_expires_more`).
- **Second fix:** That failure came before the own indexes were built, and after the TTL had deleted the documents. A dump names
  no schema version, so the result now keeps what either side keeps:
  - A unique index whose name the schema uses for other rules is built as `NAME_restored`.
  - `create` with `idIndex`, which `mongorestore --drop` sends, suspends the collection's schema TTL until the dump's indexes
    arrive. The schema's index then takes the dump's TTL if that is longer.
  - Any remaining conflict of TTLs is reported after the collection's other indexes are built.
- **Its tests:** `test_dump_keeps_its_documents_and_its_longer_ttl`, `test_dump_is_restored_after_the_schema_has_removed_uniqueness`,
  `crates/query/tests/expiry_holds.rs`, and the real tools in `tests/external/check_tools.py`.
- **Its cost:** A dump without secondary indexes sends nothing after its documents, so it looks like a slow restore, and expired
  documents stay visible for the hold's limit of one hour. A TTL that was shortened on purpose is longer again in that database.
- **Third fix:** A model-run check found that `readWrite` could lengthen a schema's TTL with those two commands, so both now have that
  effect only with `dbOwner`. An insert between `drop` and `create` prevented the hold, which no longer needs an empty collection. A
  version that had failed before the restore shortened the TTL afterwards, so the collection records that version until the next adoption.
  The three tests follow `test_dump_keeps_its_documents_and_its_longer_ttl`.
- **Remains:** The schema's TTL deletes restored documents without `--drop` (as an existing TTL index does in MongoDB), with
  `--noOptionsRestore`, without `dbOwner`, after that hour, and if the dump has no TTL for the same field and filter. In the first two the inserts
  are the commands of any application. `mongorestore` fails if the indexes conflict, and skips the remaining collections' indexes.
  `test_dump_keeps_its_documents_in_an_existing_collection` is expected to fail.
