# Bugs: backup and restore

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## Backups failed on a slow link, with few descriptors, and with deep definitions

A model-run test of the operator's tools found all three. `tests/test_backup_limits.py` shows them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Error 251 after 4 minutes at 10 Mbit/s | 32 replies shared the link, so each outlasted its transaction's idle limit, also in the retries. | A database whose transaction is lost after 5 s or more is read again alone. |
| A deadlock under `ulimit -Sn 256` | Each reader held one connection and waited for a second. | The backup raises its soft limit, and lowers its concurrency to a quarter of it. |
| A validator of 199 levels could not be restored | `restoreCollection` nested it beyond the front's limit. | Definitions travel as binary values. |

**Cost:** A slow link carries the data up to twice, and one reply of 16 MiB must still arrive within 60 s. A failover
late in a long read also makes its retry run alone.

## Backup and restore failed at a front's connection limit

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With `front.max_connections=250`, 300 databases and the default `--concurrency`, `restore` failed at once
  with 146 for some databases, and `backup` after 120 s.
- **Cause.** The client returned the refusal of an additional login, although its other connections were about to become
  idle. In a backup, each database also held its transaction's connection while it needed a second one.
- **Fix.** Host selection treats that refusal like an unreachable host, and tries the pool and the login again until
  the server selection timeout. No command has been sent at that point. A backup releases its connection before it
  needs another, and before it waits for a permit.
- **Test.** `operator_limits.restore_with_few_connections` and `backup_with_few_connections`.
- **Cost.** A session that gets no connection reports 146 only after that timeout. `Client::connect` still fails at once.

## A restored backup lost the documents that a stale collation had kept

- **Found by:** A model-run test of the [fix of unknown collation origins](../schemas/bugs.md#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation).
- **Symptom:** A `drop` under an earlier release had left a declared TTL with a string range its inherited collation. A restore of the
  database's backup exited with 0, and the TTL deleted 100 of 100 documents.
- **Cause:** The restore omitted the schema's index, and the first adoption built it with the simple collation.
- **Fix:** The restore sends that index. The first adoption suspends a TTL that inherits the simple collation, if it thereby matches
  documents that the restored one excludes.
- **Tests:** `keep_the_documents_of_a_backup_whose_ttl_has_a_stale_collation`, and the fault case `unadopted_collations.backup_of_stale_range_ttl`.
- **Cost:** The TTL deletes nothing until the schema's next version, also if a version since the backup has removed the index's own collation.
- **Later:** A backup of the restored database [did not record the suspension](#a-restored-backup-activated-a-ttl-that-was-suspended-for-its-collation).

## A restored backup activated a TTL that was suspended for its collation

- **Found by:** A model-run check of the [suspension after a restore](#a-restored-backup-lost-the-documents-that-a-stale-collation-had-kept).
- **Symptom:** The restore of a backup from the time of a suspension exited with 0, and the TTL deleted 100 of 100 documents.
- **Cause:** The backup had the TTL's duration, but not its suspension.
- **Fix:** The listing for a backup has `isTtlSuspended`, the restore always sends such an index, and `restoreCollection` stores the flag. The
  first adoption keeps it for a declared TTL that matches the same documents. A restore without the schema removes the TTL with a warning,
  because no adoption would resume it.
- **Tests:** `keep_a_ttl_suspended_in_a_restored_backup`, and the fault cases `suspended_ttls.backup_of_suspended_ttl*`.
- **Cost:** One optional field in the backup. If the restored database adopts its schema at the first attempt, the TTL stays suspended until the
  next version, also if the original database has resumed it since the backup.

## A backup recreated a dropped database

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A database that was dropped during a backup existed again afterwards, if the backup's user could write
  and had `autoCreateRegion`.
- **Cause:** The first statement of such a user's transaction creates a missing database.
- **Fix:** The backup's first statement is `getLatestTimestamp`, which fails with 26 instead.
- **Tests:** `test_restore_definitions.py::test_databases_change_between_the_listing_and_their_snapshots`.
- **Cost:** None.

## mongorestore of a collated collection into a new database failed with 86

- **Found by:** A model-run test of applications' use of the drivers.
- **Symptom:** If the schema has a TTL index with a string in its filter, the tool restored the documents and then failed.
- **Cause:** `create` set the dump's collation, but the schema's index inherited it only at the next adoption, so it conflicted with the dump's.
- **Fix:** `create` rebuilds the [inheriting indexes](../schemas/bugs.md#after-drop-a-schemas-ttl-deleted-documents-that-its-filter-does-not-match) of the empty collection with its collation.
- **Tests:** `test_ttl_index_of_a_new_database_inherits_the_collation_of_a_dump`, and the fault case
  `recreations.mongorestore_of_collated_collection_into_new_database`.
- **Later:** A database that last adopted a version under an earlier release had [not recorded which indexes inherit](../schemas/bugs.md#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation).

## A restored database did not know which indexes inherit their collation

- **Found by:** A model-run test of the [fix of unknown collation origins](../schemas/bugs.md#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation).
- **Symptom:** In a restored database with a `schemaError`, `mongorestore --drop` exited with 0 and left 1 of 100 documents under a declared
  unique index with a string range. `drop` could also fail with 20. The original database did neither.
- **Cause:** The backup lacked each index's `CollationOrigin`, so `drop` and `create` took it from a version that the database had not adopted.
- **Fix:** The listing for a backup has `inheritsCollation` and `droppedCollation`, and `restoreCollection` stores them.
- **Tests:** `keep_a_declared_collation_in_a_drop_after_a_restore` and the two tests after it, and the fault cases
  `unadopted_collations.dump_after_early_collation_removal`, `collated_dump_beside_schema_error` and `known_issues.collated_drop_beside_schema_error`.
- **Cost:** Two optional fields in the backup.
- **Open:** Earlier releases stored neither the origin nor the adopted definition. It stays unknown in their databases and backups until an
  adoption succeeds. The three cases have variants with an upgrade in `unadopted_collations`, which are expected failures.

## mongorestore emptied a collection and failed

- **Found by:** A model-run test of the drivers and MongoDB's tools.
- **Symptom:** `mongorestore --drop` of a dump that predates a change of the schema's validator deleted the documents,
  and then failed with 48.
- **Cause:** `drop` keeps a collection that the schema declares, and `create` compared the dump's options with that
  collection's. A collation or an own validator failed in the same way.
- **Fix:** `create` sets the options of a declared collection that is empty and has none of its own. The schema's
  validator still takes precedence.
- **Tests:** `test_schema_ownership.py::test_dropped_collection_is_created_with_the_options_of_a_dump`.
- **Cost:** `create` ignores its validator if the schema has one.
- **Later:** A model-run check of this fix found that the dump's validator outlasted the schema's, and that a new
  collation made a later adoption fail on a unique index. The first is now ignored, and the second refused
  (`test_create_does_not_override_later_versions`). [Indexes](#mongorestore-left-a-collection-without-its-unique-index) had the same problem.

## A backup saved a database under its predecessor's schema

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A database was dropped and created with another schema after `backup --all` had listed it. After the
  restore, the old schema's TTL index deleted its documents.
- **Cause:** The backup took the schema and the region from the listing.
- **Fix:** It describes the database between two statements of the snapshot's transaction. If the name has another
  database by then, the second statement fails and the read starts again.
- **Tests:** `test_restore_definitions.py::test_databases_change_between_the_listing_and_their_snapshots`.
- **Cost:** One catalog read per database.

## mongorestore left a collection without its unique index

- **Found by:** A model-run check of the fix for [`create`](#mongorestore-emptied-a-collection-and-failed).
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

## mongorestore emptied a collated collection and failed

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `mongorestore --drop` exited with 1 and left no document if the schema has a unique index with the `simple` locale.
  It also failed in a new database whose schema has any unique index that inherits the collation.
- **Cause:** `create` [refuses a collation](../schemas/bugs.md#create-gave-a-collation-to-a-declared-unique-index) that a declared index may inherit at the next adoption,
  and the tool sends it after `drop`.
- **Fix:** The `create` of a dump, which has `idIndex`, always gets its collation. The dump's unique index then enforces what the schema's
  will inherit, as `NAME_restored` if the two differ.
- **Tests:** `test_dump_restores_its_collation_beside_a_declared_unique_index`, and the fault cases `admin_tools.dump_with_simple_unique_index`
  and `collated_dump_into_new_database`.
- **Later:** In a new database the schema's indexes inherited the collation only at the next adoption, which
  [failed a restore](#mongorestore-of-a-collated-collection-into-a-new-database-failed-with-86).

## mongorestore exited with 0 after a unique index with another collation had refused documents

- **Found by:** A model-run test of the [fix of unknown collation origins](../schemas/bugs.md#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation).
- **Symptom:** `mongorestore --drop` restored 1 of 100 documents and exited with 0. The dump had a stale collation, or the target was an
  upgraded database with a `schemaError`.
- **Cause:** A schema's unique index outlasts `drop`, the documents arrive before the dump's indexes, and the tool continues after error 11000.
- **Fix:** The index records that it has refused a write of `mongorestore`. If the dump then has that index only with another collation, its
  `createIndexes` builds the other indexes and fails with 86. Unlike [a refused `drop`](../schemas/bugs.md#a-drop-applied-the-collation-of-an-unadopted-version), that follows
  the documents of all collections. At first, it also failed [a later, complete restore](#a-complete-mongorestore-failed-because-of-a-refusal-in-an-earlier-one).
- **Tests:** `fail_a_restore_only_if_an_index_with_another_collation_has_refused_its_documents`, and the fault cases `unadopted_collations.exit_code_*`.
- **Cost:** One optional list in version 2 of the definitions. The tool builds no index of the remaining collections. Without `--drop`, the
  error also follows a document that both collations refuse.
- **Open:** The documents are still refused, so `stale_dump_into_collated_collection` and three Rust tests remain expected failures. Accepting
  them would need the declared constraint to be off until the dump's indexes arrive. With `--noIndexRestore`, or if an adoption replaces the
  index during the restore, only the tool's log reports them.

## mongorestore --preserveUUID emptied a collection and failed

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `mongorestore --drop --preserveUUID` dropped the collection, and then failed with 59.
- **Cause:** With that option the tool creates the collection through `applyOps`, which did not exist. Its `drop` does not show the option,
  so it cannot be refused.
- **Fix:** The front parses an `applyOps` of exactly one `create` as that command, with its authorization. Any other still fails with 59.
- **Tests:** `test_dump_with_a_preserved_uuid_creates_its_collection`, and the fault case `admin_tools.dump_with_preserved_uuid`.
- **Cost:** A UUID derives from the namespace, so the dump's is ignored if it comes from MongoDB or from another name. Refusing it would
  leave the collection empty.

## The dump of a suspended TTL lost its documents under an older definition

- **Found by:** A model-run test of the [restore of a dumped suspension](#the-dump-of-a-suspended-ttl-failed-to-restore).
- **Symptom:** The source's unadopted version removed the collation of a partial TTL. In a target whose newest definition still had it,
  `mongorestore` exited with 0, and the TTL deleted 100 of 100 documents that the source keeps.
- **Cause:** `reconcile_suspensions` assumed that a target without an unadopted version has the source's newest one. A dump names no version.
- **Fix:** The target's TTL stays active only if no other collation can exclude a document from its filter.
- **Tests:** `restore_the_duration_and_the_suspension_of_a_dumped_ttl`, and the fault case `dump_exit_codes.suspended_dump_into_older_definition`.
- **Cost:** A collated TTL with a string in its filter deletes nothing until the next version, also if the target has the source's newest one.
  The cases `suspended_ttls.dump_of_suspended_*` therefore apply a version before they count the documents under the active TTL.

## A restore deleted documents by an own TTL that the schema had raised

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** After the backup, a version declared a database's own TTL index with a longer TTL, and added another TTL. `restore --drop`
  exited with 0 and kept 620 of 5,000 documents.
- **Cause:** Such a copy [adopts its schema after the documents](../schemas/bugs.md#a-restore-applied-the-ttl-of-a-version-that-its-database-could-not-adopt). Until then it looked like a database
  without a schema, whose own TTLs delete without a confirmation of the version.
- **Fix:** The restore marks each such collection as declared, and every TTL of a declared collection needs the confirmation. The adoption
  removes the mark from a collection that the schema omits.
- **Tests:** `test_own_ttl_waits_for_the_adoption_that_follows_the_documents`, and the fault case `restored_ttls.restore_of_raised_own_ttl`.
- **Cost:** Such a copy holds its expired documents until the adoption.
- **Second fix:** The same test lost documents in two more ways.
  - After a failed first adoption, an idle database deleted by an own TTL that a later version had raised. A stored failure now also shows
    that the database has a schema (`test_own_ttl_needs_a_current_version_after_a_failed_first_adoption`,
    `restored_ttls.raised_own_ttl_before_first_adoption`).
  - A database that was [restored without its schema](../schemas/bugs.md#a-database-that-was-restored-without-its-schema-kept-an-outdated-ttl) kept the short TTL. An own index now gets the longer
    or removed TTL of a definition that declares it (`test_database_without_its_schema_gets_the_declared_ttl_of_an_own_index`,
    `restored_ttls.previous_backup_with_raised_own_ttl`).

## A staged name overflowed the recovery token

- **Found by** a model-run follow-up of suspected bugs.
- **Symptom.** A transaction on a long staged name in an aged cluster made the front panic.
- **Cause.** The buffer was sized for names of 63 bytes.
- **Fix.** It grows.
- **Test.** `encode_the_longest_staged_name`.
- **Cost.** None.

## A complete mongorestore failed because of a refusal in an earlier one

- **Found by:** A model-run test of [error 86 after refused documents](#mongorestore-exited-with-0-after-a-unique-index-with-another-collation-had-refused-documents).
- **Symptom:** After that error, the operator emptied the collection with `deleteMany`, and restored a corrected dump without `--drop`. The tool
  inserted every document, and failed with 86 again.
- **Cause:** Only `drop` or a dump without the differing collation cleared `has_refused_dump_document`.
- **Fix:** An insert of `mongorestore` into an empty collection clears it, and the message names `--drop`. The error itself does not clear it,
  because a repeated `createIndexes` must have the same result.
- **Tests:** `clear_a_refusal_when_a_restore_inserts_into_an_empty_collection_without_a_ttl`, and the fault case
  `dump_exit_codes.complete_restore_after_refusal`.
- **Limit:** No command marks the start of a restore. If the collection has documents, or a TTL that may have emptied it during the restore, the
  refusal may be the current restore's, and the error remains until a `drop`.

## A backup above the size limit could not be restored

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A schema's index took a database past `max_database_bytes`. The restore of its backup failed with 14031.
- **Cause:** An adoption is exempt from the limit, but a restore's inserts, which also write the index entries, are not.
- **Fix:** After 14031 the restore inserts the documents first, and builds the indexes without the limit. Limiting
  adoptions instead would leave existing backups unrestorable, and let a full database escape a unique index.
- **Tests:** `test_restore_definitions.py::test_database_that_its_schema_took_past_the_size_limit_is_restored`.
- **Cost:** Such a database is copied up to three times.

## A restore dropped a schema's indexes

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A database whose own index had the name of a newer version's index lost the schema's unique index in a
  restore, without a warning.
- **Cause:** The restore noticed a failed adoption only through a failed insert. A conflict of names fails none.
- **Fix:** The restore checks the copy's adopted version before it inserts, and otherwise gives it the backup's indexes.
- **Tests:** `test_restore_definitions.py::test_database_that_cannot_adopt_keeps_its_unique_index`.
- **Cost:** Two round trips per database with a schema.

## One region stalled or failed a restore into several

- **Found by:** A model-run test of the operator's tools.
- **Symptoms:** While one region lacked disk space, the restore copied nothing into the others for 5 minutes. Beside 300 local databases,
  all databases behind a link of 3 Mbit/s failed with a timeout.
- **Cause:** All regions shared the [scheduler for refused copies](#a-restore-filled-the-disks-with-concurrent-copies) and the [window](#a-restore-timed-out-over-a-slow-link).
  Inserts elsewhere counted as space that the full region would release, and local replies enlarged the slow region's window.
- **Fix:** Each target region has its own scheduler and window. A shared window still protects the link to the front, and a batch
  occupies it only while it is sent.
- **Tests:** `test_region_without_space_delays_no_restore_into_another`, `test_replies_of_one_region_enlarge_no_window_of_another`, and
  the fault cases `admin_tools.restore_beside_region_with_small_disk` and `restore_into_local_and_slow_region`.
- **Cost:** The restore buffers up to 32 MiB for each region.
- **Remains:** A waiting copy occupies one of the `--concurrency` slots, so that many of them still delay the other regions.

## A restore took a full disk for an unknown outcome

- **Found by:** `test_restore_replaces_more_databases_than_the_free_space_holds`, after every refusal of a retryable write got `NoWritesPerformed`.
- **Symptom:** The restore failed with error 6 instead of [waiting for space](#a-restore-filled-the-disks-with-concurrent-copies).
- **Cause:** A front delivers its first write to a staged database twice, so it reports a refusal as an unknown outcome. Because of the
  label, the client then returned that error instead of its retry's 14031.
- **Fix:** The restore's inserts get the retry's refusal. If the first attempt was applied, a repetition fails with a duplicate key, and
  the copy is discarded.
- **Test:** The same one.
- **Cost:** None.
- **Later:** That duplicate key [failed a restore after a long overload](#a-restore-reported-a-duplicate-key-that-its-backup-did-not-have).

## The dump of a suspended TTL failed to restore

- **Found by:** A model-run test of the suspensions of declared TTLs.
- **Symptom:** Where the TTL was active, `mongorestore` inserted the documents and failed with 85 or 86. A longer TTL of the source was lost.
- **Cause:** [The listing omitted the duration](#a-dump-activated-a-suspended-ttl), so the dump's index seemed to keep its documents forever.
- **Fix:** The listing has the duration as `suspendedExpireAfterSeconds`, which gives no new index a TTL. For a `dbOwner`, the restore compares
  it with the schema's TTL like an active one. It also suspends that TTL if the target has an unadopted version, or if another
  collation [could exclude documents from its filter](#the-dump-of-a-suspended-ttl-lost-its-documents-under-an-older-definition).
- **Tests:** `restore_the_duration_and_the_suspension_of_a_dumped_ttl`, `create_no_ttl_from_the_listing_of_a_suspended_one`, and the fault cases
  `suspended_ttls.dump_*`.
- **Cost:** `listIndexes` has a field that MongoDB lacks during a suspension. A TTL that the restore suspends deletes nothing until the next adoption.
- **Limit:** Without `dbOwner` the restore still fails, because no other role may suspend or lengthen a schema's TTL.

## A restore filled the disks with concurrent copies

**Found.** A model-run test of the operator's procedures. `restore --drop` failed for 22 of 24 databases on disks with room for several.

**Cause.** It staged up to 256 copies at once, and the stores accepted them until they refused every database's writes. A refused
copy was not repeated, although the log and the replaced databases would have freed space.

**Fix.** Stores refuse inserts into a staged copy [where moves wait](../moves/bugs.md#queued-moves-filled-the-targets-disks). The restore deletes such a copy,
repeats it alone, and then waits up to 5 minutes for space.

**Test.** `test_restore_replaces_more_databases_than_the_free_space_holds`.

**Cost.** A restore needs at least 256 MiB more on each store. One that cannot fit fails up to 5 minutes later.

## A restore just after a region's second founding staged copies on shards that no longer existed

- **Found by** the case `procedures.restore_of_lost_region` in CI.
- **Symptom.** A region with 12 data shards lost all its disks and was created again with 6. `restore --drop` then failed for 6 of 12 databases
  with error 262 after 30 s. Nothing was lost. With eight deployments on four busy cores, 26 of 48 runs failed, and 0 of 96 after the fix.
  If the restore starts 1 s before the new stores, 6 of 6 failed, and 0 of 6 after it.
- **Cause.** The catalog refreshes a region's open shards every 2 s, and the new region was healthy after as little as 0.7 s. `stageDatabase` chose from
  the former list, and every repetition of the command got its stored outcome, which waited for a creation on a missing shard.
- **Fix.** The catalog discards the list when the region's directory reports that it has become empty. A command can arrive before that report, so a repeated
  `stageDatabase` is also executed again if its copy's creation waits for a shard that the region does not list. This deletes nothing: the
  second copy has another name and id, and the first expires with its lease, as after a lost reply.
- **Cost.** After a directory has become empty, creations in its region and moves into it wait for placement's next answer. A copy that is staged
  again takes about 2 s longer. No format or protocol changes.
- **Open.** A `createDatabase` or a move that starts between the loss and the new directory's first answer can still choose a former shard, and must be
  dropped or cancelled. A creation cannot be repeated in this way: its name is public at once, so the shard may have acknowledged writes, and may return.
  The expected failure `a_creation_on_a_shard_that_the_region_no_longer_has_fails_and_frees_its_name` shows it.
- **Tests.** `a_copy_that_was_placed_on_an_unlisted_shard_is_staged_again` and
  `no_database_is_placed_on_a_former_shard_after_an_empty_directory_has_answered` in `crates/catalog` withhold the new list to force the order.
  The control is `a_copy_that_waits_for_a_listed_shard_is_staged_once`.

## A restore timed out over a slow link

**Found.** A model-run test of the operator's procedures, at 3 Mbit/s.

**Cause.** The restore kept 32 MiB of inserts in flight. New connections waited behind them for longer than their timeout of 10 s.

**Fix.** The window starts at 1 MiB, and shrinks when replies are more than 1.5 s late.

**Tests.** `test_restore_sends_more_only_after_timely_replies`, and the fault case `procedures.restore_over_slow_link`.

**Cost.** A restore reaches its full speed after five round trips.

## A restore reported a duplicate key that its backup did not have

- **Found by:** A model-run review of the restore tool.
- **Symptom:** An insert was applied and lost its reply, and the front then refused inserts with 462 for 130 s. The restore failed with 11000
  on `_id`, and left no database.
- **Cause:** A session repeats an overloaded retry for 120 s and then [returns the refusal](#a-restore-took-a-full-disk-for-an-unknown-outcome). The restore
  repeated the batch under a new `txnNumber`.
- **Fix:** Repetitions after an overload keep the number. Only a refusal for a full disk takes a new one: the leader looks for the
  write's outcome record before it refuses for that reason.
- **Tests:** `repeat_an_insert_under_its_number_after_a_refused_retry`, and the fault case `leads.restore_with_lost_reply_and_sustained_overload`.
- **Cost:** None.

## A restore compared the schema versions of two clusters

- **Found by:** A model-run check of the fixes to restores and retries. A model-run review of the fix found the last two
  variants below.
- **Symptom:** A standby cluster raised a TTL. Its backup, restored into the original cluster, gave exit code 0 and 0 of
  100 documents.
- **Cause:** The restore guessed that the target's schema was the newer one: from a higher version number of another
  cluster, from a violated unique index, and for a file of format 1 or 2 from any version above 1. It also took a
  database's own, longer TTL index as protection, although the schema's shorter one was added beside it.
- **Fix:** A backup records a random number of its catalog's history, and versions are compared only if the target has
  that history. One check, after the documents are copied and before the switch, covers every fill order: if a schema
  that is not known to be current would add an expiry, the database is restored without it.
- **Tests:** The three tests with `another_cluster` in their names in `test_restore_definitions.py`, and
  `test_ttl_upgrade.py::test_backup_without_versions_keeps_its_ttl_under_any_version`.
- **Cost:** A schema that really is newer is treated in the same way if the file is from another cluster, has format 1
  or 2, or is more than 64 catalog elections old. A database that loses its schema is copied twice.

## A cluster with a low write limit could not restore its own backup

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With `limits.max_transaction_write_bytes` below 512 KiB, `restore` failed with 257.
- **Cause.** It inserted batches of a fixed 512 KiB.
- **Fix.** A batch that gets 257 has written nothing. It is split in halves, each with a new `txnNumber`, down to one document.
- **Test.** `operator_inputs.restore_with_low_write_limit`.
- **Cost.** Under such a limit, the documents are sent once more for each halving.

## A restore made a schema's validator permanent

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A restored database that violated its schema's unique index kept a validator that the schema had removed,
  also after it had adopted that version.
- **Cause:** The restore created the schema's validator and indexes as the database's own.
- **Fix:** It takes the options from the database's own definitions, and marks the schema's indexes as such, so the
  first adoption replaces them.
- **Tests:** `test_restore_definitions.py::test_previous_version_does_not_outlast_the_adoption`.
- **Cost:** None.

## A schema change during a backup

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
  [not enough across clusters](#a-restore-compared-the-schema-versions-of-two-clusters).

## A restored database ignored a shorter TTL

- **Found by:** A model-run check of the fixes to restores and retries.
- **Symptom:** A database that could not adopt its schema at its restore adopted a later version, but kept its longer TTL.
- **Cause:** A first adoption shortened no TTL, because nothing recorded the version for which the restore had set them.
- **Fix:** The restore attempts the adoption before the switch. The stored failure has that version, and a TTL that a
  later version changes applies.
- **Tests:** `test_restore_definitions.py::test_later_version_shortens_the_ttl_after_a_failed_adoption`.
- **Cost:** `listSchemaFailures` shows such a database only after a use that is at least 5 s after its restore.
- **Second fix:** If the shortening version also failed at first, it replaced the stored one. The state now keeps the first
  failed version too, in format version 2. `test_version_that_fails_first_shortens_the_ttl_after_a_restore` shows it.

## A staged name reached the live database

- **Found by** a model-run test of regions and a model-run review of the code.
- **Symptom.** After `commitStagedDatabase`, a user with only `restore` read and emptied the live database, by the
  staged name or in an open transaction.
- **Cause.** The switch keeps the database's id and home, so cached routes stayed valid.
- **Fix.** A front confirms a staged name at the catalog before every delivery, and cancels a slow request whose name
  has gone. A leader that has seen the final name refuses the staged one and ends its transactions.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** One round trip to the catalog for each request of a restore.
- **Second fix.** A model-run check delayed a deletion until the live database had been idle, so that the leader had
  forgotten its final name. New work under a staged name now carries a token of the leader's in-memory state, which the
  front reads before it confirms the name. State that is newer than the switch never matches. That costs a second
  delivery after each idle period (`crates/transaction/tests/leader/outcomes.rs`).
- **Rejected.** A stored flag would need a log entry for the first read of every database.

## A backup lost the suspension of a TTL

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** [`mongorestore` had suspended a schema's TTL](#mongorestore-left-a-collection-without-its-unique-index). A copy from a backup of that time at once deleted
  the documents that the database still kept.
- **Cause:** The backup did not read the suspension.
- **Fix:** `listCollections` with `excludeSchema` reports its end, the backup stores that, and `restoreCollection` sets it.
- **Test:** `test_restore_definitions.py::test_suspended_ttl_stays_suspended_after_a_restore`.
- **Cost:** One optional field in the backup.
- **Limit:** The suspension ends at the same time as in the original, and a copy without its schema has none. A backup that precedes the
  dump's indexes cannot contain their longer TTL.

## A dump activated a suspended TTL

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** After a failed adoption had [suspended a TTL](../schemas/bugs.md#a-failed-adoption-lost-a-ttl-that-collmod-had-lengthened), `mongodump` and `mongorestore` exited with 0,
  and all 100 restored documents expired.
- **Cause:** `listIndexes` showed the duration, but not the suspension.
- **Fix:** `listIndexes` omits a suspended TTL unless the command has `markSchema`. A backup sends that option as false for the listing that it
  restores, so its presence decides. A suspended TTL no longer conflicts with a dump's index. `hearthdb restore` had the same mistake: it counted
  such a TTL as active when it checked whether another definition of the schema expires more documents.
- **Tests:** `omit_a_suspended_ttl_from_a_dump_and_accept_that_dump`, `report_a_schema_that_reactivates_a_suspended_ttl`, and the fault case
  `dumped_collations.dump_of_suspended_ttl`.
- **Cost:** A `mongodump` of that time lacks a duration that `collMod` lengthened. A backup has it.

**Later.** A model-run test of the later suspensions found that such a dump fails to restore, with 85 or 86, where the TTL is active
(`tests/faults/suspended_ttls.py`). Those suspensions stay, because they replace silent deletions. The dump [now has the duration](#the-dump-of-a-suspended-ttl-failed-to-restore).

## Timestamps went back after a restore

- **Found by:** A model-run reading of the queries; a model-run test then reproduced it.
- **Symptom:** After a restore onto clocks that were 30 s behind, `$currentDate` generated timestamps below the restored
  ones.
- **Cause:** The backup omitted the database's latest timestamp.
- **Fix:** The backup reads it in its snapshot, and the restore writes it.
- **Tests:** `test_restore_definitions.py::test_timestamps_continue_above_those_of_the_backup`.
- **Cost:** One round trip per database. Older files lack the value, and their documents cannot supply it, because
  clients may store any timestamp.

## Backups that could not be restored

- **Found by:** Model-run tests of the operator's tools and of leads from reading the code.
- **Symptom:** A restore failed with 51091 or 2 for a pattern or a locale that 0.1.0 had accepted, with 85 for two
  equivalent indexes, and with 11000 after a lost reply and an overload.
- **Cause:** The restore used `create`, `createIndexes` and `applySchema`, which check new input. It repeated an insert
  under a new `txnNumber`.
- **Fix:** `restoreCollection`, which only a staged database accepts, and `applySchema` with `isRestored` parse
  definitions as stored ones. A repeated insert keeps its number.
- **Tests:** In `test_restore_definitions.py`, `test_equivalent_indexes_are_restored` and
  `test_definitions_of_an_earlier_release_are_restored`; `restore_with_lost_reply_and_overload` in
  `tests/faults/leads.py`.
- **Cost:** `restore` needs a cluster that has these commands.

## A restored user took the names of databases that were not restored yet

- **Found by** a model-run test of the operator's tools.
- **Symptom.** During a full restore, an application with `autoCreateRegion` read databases of the backup as empty. Its first
  write created the name, and the restore then refused that database. This hit 4 of 2,000 databases.
- **Cause.** A backup has the users before the databases, and the restore kept that order.
- **Fix.** The restore creates the users last. A model-run test of that change showed the same effect for a database whose
  restore had failed (`incomplete_restores.py`). After such a failure, users are created without `autoCreateRegion`, and reported.
- **Cost.** Applications can log in only at the end, and a restore that stops early creates no user. A user that already exists
  in the target can still create any name that its roles permit.
- **Test.** `restored_users.restore_beside_automatic_creation`, which failed 6 of 6 runs without the fix.
