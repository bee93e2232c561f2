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
- **Fourth fix:** Without `--drop`, or with `--noOptionsRestore`, no hold started. The tool always names itself in its handshake, so
  its first insert now starts one. A hold that times out is recorded: the dump's longer TTL then still applies, and `createIndexes`
  fails, so that a repetition keeps everything. Without `dbOwner`, a shorter TTL under another name now fails the restore too.
  Tests: `test_dump_keeps_its_documents_in_an_existing_collection` and the next one, `expiry_holds.rs`, and the real tools.
- **Its cost:** After any `mongorestore` that sends no index for a collection, expired documents stay there for an hour.
- **Remains,** each because a restore that needs the schema's TTL sends the same commands:

| The TTL deletes restored documents | The same commands come from | Why both cannot be refused |
| --- | --- | --- |
| The dump has no TTL for that field and filter, because its cluster has removed it | A dump from before the schema added the TTL, or from MongoDB. The database must then expire like all others of its schema. | No dump that predates a TTL could be restored. |
| The indexes arrive after over an hour | For that hour, `--noIndexRestore`, after which expiry must resume. Any other timeout has the same pair. | Refusing documents that are due would fail every dump that has aged under its own TTL. |
| The user lacks `dbOwner` | An application that names itself `mongorestore` to escape the TTL, which only `root` may declare. | The same. |

The last two end with error 85, and the first with 85 or 86 if the indexes conflict. The tool then skips the remaining collections'
indexes. `test_dump_without_a_ttl_keeps_its_documents_or_fails` is expected to fail.

Two more designs were rejected by reading. Failing `createIndexes` whenever documents are due under a TTL that the dump lacks only delays
their deletion by an hour, and a dump without secondary indexes sends no such command. A hold without an end would exempt every database
that is restored from an older dump from its schema's retention.
