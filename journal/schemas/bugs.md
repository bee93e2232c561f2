# Bugs: schemas, indexes and expiry

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## An abandoned index build kept refusing duplicates

- **Found by** a model-run test of recorded requests.
- **Symptom.** 66 s after a unique `createIndexes` had timed out, a repeated `findAndModify` still got E11000 from the
  unlisted index.
- **Cause.** Writes enforced a build of any age. Its removal was requested only after a statement, and not after one that
  returned `ok: 0`.
- **Fix.** A statement that stores documents first drops its collection's abandoned builds, in its own commit.
- **Test.** `accept_duplicates_once_a_unique_build_is_abandoned`; the fault case
  `abandoned_builds.write_after_abandoned_unique_build`.
- **Cost.** That statement writes the definitions, so concurrent transactions are repaired at their commits.

## A dropped index refused duplicates for a minute

- **Found by:** A model-run test of index builds.
- **Symptom:** A unique build timed out, the collection was emptied, and the index was created and dropped. It still refused duplicates.
- **Cause:** `createIndexes` on an empty collection defined the index without finishing its interrupted build.
- **Fix:** A collection that has a build takes the path of builds even if it is empty.
- **Tests:** `finish_an_interrupted_build_on_an_emptied_collection` and `build_lifetimes.drop_of_index_finished_on_empty_collection`.
- **Cost:** None.

## `create` gave a collation to a declared unique index

- **Found by:** A model-run check of the fixes to restores and retries.
- **Symptom:** After `create` with a collation on an empty, declared collection, an unrelated schema version failed with a
  duplicate key.
- **Cause:** One declared index with that collation counted as evidence that the collection had it before a `drop`. A
  unique index without a collation then inherited it at the next adoption.
- **Fix:** `create` refuses a collation with 48 if any unique index of the collection has none.
- **Tests:** `test_create_gives_no_collation_to_a_declared_unique_index` and
  `test_dropped_collection_gets_its_collation_back` in `test_restore_definitions.py`.
- **Cost:** A unique index that is declared with the `simple` locale looks the same, so its dropped collection cannot
  get a collation back, and `mongorestore --drop` of it fails.

## A later collation made a schema's TTL delete other documents

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `create` gave a case-insensitive collation to an empty collection whose schema has a partial TTL index on `state: "draft"`.
  A restore, or an unrelated schema version, then deleted all documents with `"Draft"`.
- **Cause:** [`create` accepted the collation](../backup/bugs.md#mongorestore-emptied-a-collection-and-failed), but the index inherited it only at the next adoption.
- **Fix:** `create` fails with 48, as in release 6d89d5c, if the filter of a TTL index contains a string and the index has another collation.
- **Test:** `test_restore_definitions.py::test_create_changes_no_collation_of_a_declared_ttl_filter`.
- **Cost:** `create` also fails if the schema declares such an index with a collation of its own that differs from the collection's,
  unless it comes [from a dump](../backup/bugs.md#mongorestore-emptied-a-collated-collection-and-failed).
- **Later:** After `drop`, the declared indexes [kept the inherited collation](#after-drop-a-schemas-ttl-deleted-documents-that-its-filter-does-not-match).

## `create` applied the unique index of an unadopted version

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** An upgraded database could not adopt a version that removed `locale: "simple"` from a unique index. `mongorestore --drop` of its own
  dump exited with 0 and restored 50 of 100 documents.
- **Cause:** After `drop`, neither the collection nor the index had a collation, so `create` [concluded from that version](#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation)
  that the index inherits.
- **Fix:** An unadopted version no longer decides the origin of an uncollated index. `drop` also records that an index whose collation differs
  from its collection's does not inherit.
- **Tests:** `keep_a_unique_index_uncollated_unless_it_is_known_to_inherit`, and the fault case `dumped_collations.dump_with_violated_collation`.
- **Cost:** In an upgraded or restored database with a `schemaError`, an uncollated index gets a new collection's collation only at the next adoption.
- **Open:** For an index that has its collection's collation, an unadopted version still decides, because nothing else records the origin.
  If that version has removed an explicit equal collation, `drop` applies the removal early.

## A deleted value stayed in a stored schema error

- **Found by** model-run tests of recorded requests and of the operator's tools.
- **Symptom.** Two documents violated a schema's new unique index. After their deletion and `compact`, the duplicate value
  stayed in the files of an idle database and in `schemaError`. The sweep did not remove it either.
- **Cause.** The row with the adopted version holds the whole E11000 message, and only another attempt replaced it.
- **Fix.** The commit of `compact` or of the sweep cuts the values from that message, and from a failure that is not stored
  yet. The row's format is unchanged, so this covers the rows of earlier releases.
- **Test.** `erase_the_duplicate_value_of_a_stored_failure`, `erase_the_duplicate_value_after_each_step_of_an_adoption`,
  `report_a_remaining_duplicate_value_again_after_compact`; the fault case `erased_values.erasure_after_failed_adoption`.
- **Cost.** After `compact` or a sweep, `schemaError` names only the collection and the index until the next attempt, even
  if the duplicates still exist.
- **Refuted lead.** By their source, the other errors of a build, such as parallel arrays or a long key, quote no value.

## A database at its limit on definitions could not drop a large collection or index

- **Found by** a model's reading of the code, and shown on a local cluster.
- **Symptom.** `drop` and `dropIndexes` failed with 72, although they are the way to make room.
- **Cause.** A drop that leaves rows for later steps stores a position in the definitions, which counted toward their 1 MiB. So did
  the position of the statistics, whose step precedes the deletion of dropped and expired rows.
- **Fix.** Both kinds of position have their own limit of 2 MiB. One drop needs at most 64 keys of 16 KiB. The format is unchanged.
- **Test.** `crates/query/tests/definition_limit.rs`. On a cluster at the limit, a collection with 63 indexes of 15 kB keys was dropped too.
- **Cost.** The stored definitions can reach 3 MiB until the rows are deleted. An earlier release reads them, but cannot continue the
  deletion while they exceed 1 MiB.

## A drop applied the collation of an unadopted version

- **Found by:** A model-run test of the [fix of unknown collation origins](#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation).
- **Symptom:** In an upgraded or restored database with a `schemaError`, the failed version added or removed a TTL index's own
  collation, equal to its collection's. After `drop`, that TTL deleted 100 of 100 documents that the adopted version keeps.
- **Cause:** `drop` took the index's origin from the newest version, because the catalog holds no other.
- **Failed attempt:** An unadopted version resolved no origin, so that `drop` failed with 20. A model-run test found that this stopped
  a `mongorestore --drop` of the database's own dump after it had emptied another collection, and refused drops during a running
  adoption (`tests/faults/refused_drops.py`). It also needed a weaker `drop_in_restored_database_with_failed_adoption`. Both changes are undone.
- **Tests:** The cases of `unadopted_collations`. A TTL is [now suspended](#after-drop-a-ttl-deleted-documents-that-the-adopted-or-the-newest-version-keeps), and those of unique indexes
  [still fail after an upgrade](../backup/bugs.md#a-restored-database-did-not-know-which-indexes-inherit-their-collation).
  The removals and `stale_dump_into_collated_collection` passed before the first fix, which is kept because the earlier loss took only an
  upgrade and a `drop`.

## Documents that expired under 0.1.0 return after the upgrade

- **Found by:** A model-run test of upgrades.
- **Symptom:** Under 0.1.0 a client saw a document expire. A schema version then removed the TTL, and the database stayed idle
  until the upgrade, after which the document was returned again. An upgrade to 6d89d5c deletes it.
- **Cause:** 0.1.0 hides expired documents instead of deleting them. An adoption now changes a TTL before anything expires under
  the old one, because 6d89d5c deleted the documents of idle databases by an outdated TTL.
- **Fix:** None is known. The document should stay absent if it expired before the schema changed, and must survive otherwise.
  0.1.0 stored neither the time of that change nor its reads, so the files do not tell the cases apart, and the upgrade keeps the
  document. The changelog has the step that avoids this.
- **Test:** The expected failure `hidden_documents.expired_document_after_upgrade`.

## A delayed request of a front whose clock was ahead applied an old TTL

- **Found by:** A model-run test with skewed clocks.
- **Symptom:** A read waited in the socket of a paused store while `applySchema` raised a TTL. The old TTL then deleted the documents that
  had fallen due meanwhile.
- **Cause:** Without an answer of the directory, the leader compared the front's wall clock in the request with its own.
- **Failed attempt:** Commit c6601db estimated the leader's clock from additional probes. It broke
  `resend_ordinary_write_at_every_separate_failover`, and did not cover a step of that clock.
- **Rejected:** Trusting only the directory would show expired documents during each of its outages, while the database serves.
- **Fix:** A request carries no time of the front. If documents are due, and the directory's proof is missing or older than 1 s, the leader
  answers with its term and its time. The front returns both in a resend, if it knows no newer version and the request is younger than 1 s.
  Only that confirms the version, for documents that are due at most 1 s later.
- **Tests:** `machine_faults.raised_ttl_with_front_clock_ahead`,
  `delete_by_the_version_of_a_request_only_after_its_front_returns_this_leaders_time`, and
  `test_schema_ttl.py::test_documents_expire_without_a_proof_of_the_directory`.
- **Cost:** A protocol change, and one more round trip between front and leader for such a request. The directory cannot confirm a staged
  database, so a restore sends a batch twice while restored documents are due.
- **Unchanged:** A front that is cut off confirms its old version for up to 8 s, as long as it serves.

## An index of both a schema and createIndexes

- **Found by:** A model-run test of regions, and a model-run review.
- **Symptom:** A version could never change an index that `createIndexes` had made before the schema declared it. In the
  other order, a version without the index dropped a unique index that `createIndexes` had acknowledged.
- **Cause:** Adoption treated the first as the application's, while `dropIndexes` treated it as the schema's. A repeated
  `createIndexes` recorded nothing.
- **Fix:** A version may change any index that the previous one declared. A repeated `createIndexes` makes the
  application an owner too, except of a TTL index: an application that creates its indexes at every start would
  otherwise keep a removed TTL deleting.
- **Tests:** The first two tests of `test_schema_ownership.py`.
- **Cost:** The first repetition writes the definitions. Such an index needs `dropIndexes` after its declaration is
  gone.
- **Later:** A model-run check of this fix found that a restore guessed the second owner wrongly, so backups now record
  it (`test_schema_changes_a_repeated_index_after_the_restore`). A database that had skipped the declaring version still
  deleted by its old TTL. A version may now lengthen the TTL of an otherwise equal own index, and all TTL indexes of a
  database with a schema need the version confirmed (`test_skipped_version_has_declared_an_own_ttl_index`).

## After `drop`, a schema's TTL deleted documents that its filter does not match

- **Found by:** A model-run test of applications' use of the drivers.
- **Symptom:** A case-insensitive collection had a declared TTL index on `state: "draft"`. After `drop` the collection had no
  collation, but a document with `"Draft"` still expired, and a declared unique index refused `"a"` beside `"A"`.
- **Cause:** `drop` reset the options and copied the indexes, which did not record whether their collation was inherited.
- **Fix:** An adoption stores each index's `CollationOrigin`, and `drop` and `create` give the inheriting indexes the collection's
  new collation. `renameCollection` refuses a declared collection.
- **Tests:** `test_declared_collations.py`, `crates/query/tests/declared_collations.rs`, and the fault case
  `recreations.ttl_after_drop_of_collated_collection`. `stale_state.dump_over_collated_collection` shows the same cause: `mongorestore --drop`
  omitted documents that the stale unique index refused.
- **Cost:** The definitions of every database with a declared index have format version 2.
- **Failed attempt:** The first version lost a TTL that was longer than the schema's if the stale index was rebuilt in several steps.
- **Second failed attempt:** A database of an earlier release adopted its version again, and until then `drop` removed a TTL whose origin
  was unknown. A model-run test of upgrades found that both could lose a TTL that `collMod` had lengthened, which deleted all
  documents, and that the adoption undid an added or shortened one (`tests/faults/unknown_collations.py`). Both are undone.
- **Later:** `drop` and `create` [resolve an unknown origin](#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation), and a failed adoption
  [keeps a longer TTL](#a-failed-adoption-lost-a-ttl-that-collmod-had-lengthened).

## A front kept an outdated schema version

**Found.** A model-run test of the regions paused a front during its own `applySchema`. It then accepted writes that
violated a later version.

**Cause.** The front skipped the changes that it had missed and emptied its cache. The late reply then cached the old
version, and no further change replaced it.

**Fix.** A schema is cached only from the control feed and from lookups, which both have a position.

**Tests.** `a_late_reply_does_not_cache_a_version_that_skipped_changes_have_replaced` in
`crates/catalog/tests/simulation/schema_tests.rs`. Its first form passed without the fix, because the reply arrived
before the skip.

**Cost.** A front whose directory lags learns its own version no sooner than other fronts do.

## A failed adoption lost a TTL that collMod had lengthened

- **Found by:** A model-run test of upgrades.
- **Symptom:** A declared TTL index had a [stale collation](#after-drop-a-schemas-ttl-deleted-documents-that-its-filter-does-not-match) and a TTL of a day instead of the schema's hour.
  One adoption failed, the next succeeded, and all 100 documents expired. A backup from between the two lost them too.
- **Cause:** The index's scope differed from the declared one, so `extend_ttls` stopped its deletions by erasing `expireAfterSeconds`.
  Only the replacement's build still had the duration, and a failed or abandoned build is dropped.
- **Fix:** If the version has a TTL on the same field and filter, `extend_ttls` sets `is_ttl_suspended` and keeps the duration, which listings
  and backups therefore have. It erases a duration only for a version without such a TTL, after which the catalog counts any new one as a
  change. The adoption also finds the longer TTL of a stale index that the version renames.
- **Tests:** `keep_a_longer_ttl_with_a_stale_collation_through_an_unsuccessful_adoption`, and the fault cases
  `unknown_collations.longer_ttl_with_stale_collation` and `longer_ttl_in_backup_after_failed_adoption`.
- **Cost:** The unreleased format version 2 of the definitions has one more list while a TTL is suspended.
- **Regressions:** [A dump](../backup/bugs.md#a-dump-activated-a-suspended-ttl) and [a later version](#a-version-that-removed-a-suspended-ttl-activated-it) activated a suspended TTL.

## A TTL that collMod raised was reverted

- **Found by:** Model-run tests of operations, queries, transactions and regions.
- **Symptom:** `collMod` raised the TTL of a schema's index. An unrelated schema version, or a restore, set it back and
  deleted the documents.
- **Cause:** The index had two owners, and nothing recorded the change.
- **Fix:** `collMod` refuses a schema's index with 20. Stored databases may already have such a TTL, and cannot tell it
  from one that a skipped version has shortened. So the catalog now records the version at which each TTL last changed
  (`stored_schema.rs`), and an adoption shortens a TTL only if that version is newer than the adopted one. A restore
  carries over a TTL that is longer than the backup's schema declares.
- **Tests:** `test_schema_ttl.py::test_coll_mod_cannot_change_an_index_of_the_schema` and
  `test_restore_definitions.py::test_extended_ttl_lasts_until_a_version_changes_it`. `tests/test_ttl_upgrade.py` opens
  such a database of release 6d89d5c, and restores its backup.
- **Cost:** A new stored form of schemas. A shorter TTL that an earlier release accepted, and that a database had not
  adopted at the upgrade, is indistinguishable from `collMod`: it applies only once a later version changes that TTL
  again.
- **Later:** A model-run check of this fix showed that a restored copy took any recorded TTL change for a new one. A
  first adoption now shortens no TTL; the restore decides that.

## `collMod` with a TTL of NaN deleted documents

- **Found by:** A model-run test of the queries.
- **Symptom:** The index got a TTL of 0, and deleted every document with a past date. MongoDB 7 does the same.
- **Cause:** The conversion to an integer turned NaN into 0.
- **Fix:** The command fails with 72. `createIndexes` and `applySchema` already refused NaN.
- **Test:** `test_schema_ttl.py::test_coll_mod_refuses_a_ttl_of_nan`.
- **Cost:** None.

## Expiry by an outdated TTL

- **Found by:** Model-run tests of queries, regions and transactions, and a model-run review of their causes.
- **Symptom:** After `applySchema` had raised or removed a TTL, 0 of 100 documents remained in a database that was idle,
  was building an index of the new version, or could not adopt it.
- **Cause:** Only a request announced a schema version, but expiry also runs without requests, on the stored
  definitions. The new TTL was stored only by the last step of a successful adoption.
- **Fix:** A schema's TTL index deletes only what was due when its version was confirmed: by a request's version, or by
  the region's directory with a revocation proof. A newer version suspends these indexes until the adoption's first
  step, or the validators-only step after a failure, has stored its longer and removed TTLs. A failure that an earlier
  release stored does not count as that step.
- **Tests:** `tests/test_schema_ttl.py`, and in `crates/transaction/tests/leader/ttl.rs` the tests of an unconfirmed
  schema and of a version that builds an index. `tests/test_ttl_upgrade.py` opens such databases of release 6d89d5c.
- **Failed attempt:** Trusting a request's version alone still deleted the documents after its front had been paused. A
  request that finds due documents now asks the directory first, and its version counts only if that names no newer one
  within 200 ms.
- **Cost:** Two or three calls to the directory before a deletion, at most ten times a second per database. An idle
  database deletes nothing while the directory has no proof. A longer TTL shows in `listIndexes` before the rest of its
  version. A region that is cut off cannot learn a version, so its requests confirm the old one for up to 8 s.
- **Second fix:** A model-run test of mixed faults found that a request which its front had held through an outage of 20 s
  still confirmed its old version, because the directory was recovering too. The version now carries the front's time, and
  confirms only documents that were due up to 1 s after it. `delete_nothing_by_the_version_of_a_request_from_before_the_due_time`
  shows it. If a front's clock is over 1 s behind, only the directory confirms the latest documents, and requests wait up to 1 s.
- **Third fix:** A model-run check showed that a front whose clock was 30 s ahead still confirmed the old version. The router now clears the time
  in a request that it has held for 1 s by its monotonic clock (`clear_the_time_of_a_schema_hint_in_a_late_resend`).
- **Fourth fix:** A model-run test with skewed clocks lost documents to such a request that had waited in a paused store's socket.
  [A front now returns the leader's own time](#a-delayed-request-of-a-front-whose-clock-was-ahead-applied-an-old-ttl), which replaces the second and third fixes.

## A database that was restored without its schema kept an outdated TTL

- **Found by:** A model-run test of the operator's tools, once, and reproduced with a backup of release 6d89d5c.
- **Symptom:** A database could not adopt a version that raised or removed a TTL. Its restored copy had 0 of 2 documents, with
  `--without-schemas`, or if that version also added a TTL, which makes the restore omit the schema.
- **Cause:** That release kept the old TTL after a failed adoption. The restore made it the database's own, and no adoption followed.
- **Fix:** `detach_schema` gives each TTL of the schema the longest value of the database, the file's definition and, without
  `--without-schemas`, the cluster's definition. If one of them lacks the TTL, the index has none. A warning names each change.
- **Tests:** `test_ttl_upgrade.py::test_backup_with_an_outdated_ttl_keeps_its_documents` and
  `test_restore_definitions.py::test_database_without_its_schema_gets_the_longer_ttl`.
- **Cost:** If the definition with the longer TTL is the older one, documents stay until the operator runs `collMod`.

## Two TTL indexes on one field took each other's TTL

- **Found by:** A model's reading of the restore, and its tests on real processes.
- **Symptom:** After a plain backup and restore, a TTL of an hour had the year of another index on its field. With filters that differed
  only by their collation, a restore or a failed adoption deleted documents that the schema or the backup kept, and `mongorestore` failed with 85.
- **Cause:** Three separate comparisons of TTL indexes ignored that a collation changes what a partial filter matches. And a restore
  stored only the longer of two indexes, which the adoption took for a lengthened form of both.
- **Fix:** `ExpiryScope` is the only comparison, and includes the collation if the filter has a string. A restore stores all TTL indexes
  of a field and filter, or none.
- **Tests:** `tests/test_overlapping_ttls.py`.
- **Cost:** A version that changes such an index's collation, or only its spelling, counts as a new TTL. It ends a longer one from a restore.

## A rename separated an index build from its command

- **Found by** a model-run test of recorded requests.
- **Symptom.** `renameCollection` and a concurrent `createIndexes` both succeeded. The old name existed again, empty and
  with the index. The renamed collection listed no index, but refused duplicates.
- **Cause.** Each step of a build finds its collection by name, and creates a missing one. The rename ignored builds.
- **Fix.** The rename fails with 12586 while its source has a build that is not abandoned.
- **Test.** `refuse_a_rename_until_the_build_is_finished_or_abandoned`; the fault case
  `abandoned_builds.rename_during_unique_build`.
- **Cost.** A rename also fails for the minute in which an interrupted build can be resumed.

## Retries of a failed schema aborted transactions

- **Found by:** A model-run test of transactions.
- **Symptom:** While a database could not adopt its schema, 0 of 4 transactions of 6 s committed.
- **Cause:** Each retry, every 5 s, added and dropped an index build. That writes the definitions, which every
  transaction reads.
- **Fix:** A build that fails in its first step writes nothing. After a failure the leader remembers the violating
  documents, and a retry first indexes only those and discards the result. The build starts once they pass.
- **Tests:** `retry_a_violated_version_without_a_commit` in `crates/transaction/tests/leader/schemas.rs`.
- **Cost:** The documents are remembered only in memory, so the first retry after an idle period or a leader change
  still builds, and can abort one attempt of a transaction in a large database.

## validationLevel alone turned off a validator

- **Found by:** A model-run test of leads from reading the code.
- **Symptom:** After a schema declared only `validationLevel`, a collection accepted documents that its own validator
  forbids.
- **Cause:** Any validation option of the schema counted as a validator that replaces the collection's.
- **Fix:** Only `validator` does. A level or an action alone applies to the collection's own validator.
- **Tests:** `test_schema_ownership.py::test_schema_without_a_validator_keeps_the_own_one`.
- **Cost:** None.

## `drop` changed the filter of an index with a stale collation

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** `mongorestore --drop` of an upgraded database's own dump left 1 of 100 documents under a partial unique index with a string range,
  and none under such a TTL index.
- **Cause:** [Resolving an unknown origin](#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation) also corrected an index that an earlier release had left stale, so the
  dump's documents met another filter than the one that they were written under.
- **Fix:** That part is undone. An index is taken to inherit only if it has its collection's collation.
- **Tests:** `keep_the_stale_collation_of_a_string_range_in_a_drop`, and in `dumped_collations` the fault cases `range_ttl_with_stale_collation` and
  `range_unique_index_with_stale_collation`.
- **Cost:** Only a new version, and no longer a second `drop`, corrects a stale index (`unknown_collations.drop_before_upgrade`).

## A write waited 1 s for the adoption of a small schema change

- **Found by** model-run [promise checks at 70% of saturation](../testing/bugs.md#the-promise-check-failed-some-runs-at-70-of-saturation), with seed 32.
- **Symptom.** A write in a region without a fault took 1.01 s during an `applySchema`.
- **Cause.** An adoption's job ran in the idle scheduling class, unless its database already ran another query job. If the CPUs
  became saturated after the last sample of their load, the job starved, and requests waited for their limit of 1 s. Expiry, for
  which requests wait just as long, had the same mistake.
- **Fix.** No query job of an adoption or of maintenance runs in the idle class.
- **Test.** `run_no_adoption_job_in_the_idle_class` and `run_no_expiry_job_in_the_idle_class`.
- **Measurement.** A cluster on five cores indexed 5,000 documents for a new version, and ten busy loops started 20 ms before the
  first write. In six rounds that write took 0.36 to 1.01 s with f8607e2, twice over 1 s, and 0.03 to 0.11 s with the fix. The
  original runs did not record the job's class, so only the symptom links them to this cause.
- **Cost.** Index builds of a schema, expiry and sweeps run on niced threads even while the CPUs have spare time, and so can
  [delay other databases' requests](../transactions/task-scheduler.md) more than before. That was not measured.

## A version that removed a suspended TTL activated it

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** `createIndexes` made a TTL index that the schema then declared. A version with another collation failed, the next removed the index,
  and all 100 documents expired.
- **Cause:** The index outlasted its declaration, and the adoption ended its suspension.
- **Fix:** `extend_ttls` again erases the TTL of an index that `createIndexes` made too. Erasing it only in the later adoption would miss a
  restored backup, which does not record the suspension.
- **Tests:** `keep_documents_if_a_version_removes_a_shared_ttl_after_a_failed_adoption`, and the fault case
  `dumped_collations.removal_of_suspended_ttl`.
- **Cost:** Such an index does not keep a longer duration through a failed adoption that changes its collation.
- **Refuted lead:** That does not bring back [the loss of a longer TTL](#a-failed-adoption-lost-a-ttl-that-collmod-had-lengthened). A stale collation needs a `drop`,
  after which the index is the schema's alone, also after another `createIndexes` under either release. A version that itself changes the
  collation sets its own duration, whether or not `createIndexes` made the index.

## Dropping abandoned builds disturbed transactions

- **Found by:** A model-run test of the fix for abandoned index builds.
- **Symptom:** The repair of a transaction older than a minute dropped a running build. A transaction whose update matched
  nothing could fail with 112.
- **Cause:** A repair keeps each statement's time, and the age of a build was an absolute difference. The drop of a build was a
  write, even if the statement changed no document.
- **Fix:** A statement drops only builds that are older than itself. In a transaction, it keeps the drop only if it writes a row.
- **Tests:** `keep_a_recent_build_when_a_repair_repeats_an_old_statement`,
  `keep_a_transaction_free_of_writes_beside_an_abandoned_build` and `tests/faults/build_lifetimes.py`.
- **Cost:** None.

## A restore applied the TTL of a version that its database could not adopt

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A version added a TTL index, and a unique index that a database violated. The database kept its 200 documents, but its
  restored copy had none, with exit code 0.
- **Cause:** The empty copy adopted the version first. The TTL deleted one duplicate before the other arrived, so no insert failed.
- **Fix:** If the schema has a TTL that the backup's database lacks, the restore copies all documents before the adoption.
- **Second symptom:** A TTL that a version after the backup had shortened applied even if the database could not adopt that version.
- **Its cause:** The restore shortened the TTL itself, because [a first adoption shortens none](../backup/bugs.md#a-restored-database-ignored-a-shorter-ttl).
- **Its fix:** The restore copies the documents first here too, and stores the backup's schema version with the collection. The adoption
  that succeeds shortens each TTL that has changed since that version.
- **Tests:** `maintenance.restore_with_unadopted_ttl`, and in `test_restore_definitions.py`
  `test_new_ttl_applies_only_if_the_restored_database_adopts_its_version` and `test_shorter_ttl_waits_for_the_adoption_after_a_restore`.
- **Cost:** Such a restore builds the backup's indexes too, and the new ones after the documents. A schema that the restore creates starts
  at version 1, so a TTL that was shortened while the backup ran stays longer in the databases that were read before.

## After `drop`, a TTL deleted documents that the adopted or the newest version keeps

- **Found by:** A model-run test of the [fix of unknown collation origins](#after-an-upgrade-or-a-restore-drop-left-an-inherited-collation).
- **Symptom:** An unadopted version added or removed a partial TTL index's own collation, equal to its collection's. After `drop`, the TTL
  deleted 100 of 100 documents that one of the two versions keeps.
- **Cause:** Both versions give the same index until the collection's collation changes, so the failed adoption had not suspended it.
  `drop` then followed one of them.
- **Fix:** While a version is unadopted, `drop` and `create` suspend each declared TTL that had the collection's collation, unless all that it
  deletes matches under both the old and the new collation. Unlike [the first attempt](#a-drop-applied-the-collation-of-an-unadopted-version), this refuses nothing.
- **Tests:** `suspend_a_ttl_whose_collation_is_ambiguous_after_a_drop_until_an_adoption` and the two tests after it, and in `unadopted_collations`
  the fault cases `early_collation_*` and `ttl_after_drop_with_pending_*`.
- **Cost:** Such a TTL deletes nothing until an adoption succeeds, also if the unadopted version does not change it.
- **Later:** A backup [did not record the suspension](../backup/bugs.md#a-restored-backup-activated-a-ttl-that-was-suspended-for-its-collation).
- **Open:** A unique index cannot be suspended, so `mongorestore` can still skip documents under one with
  a string range. Either collation refuses some valid dump, and an error stops the tool after it has emptied other collections, as in the
  first attempt. Three expected failures in `crates/query/tests/declared_collations.rs` show it.
  The tool now [fails after the documents](../backup/bugs.md#mongorestore-exited-with-0-after-a-unique-index-with-another-collation-had-refused-documents).

## After an upgrade or a restore, `drop` left an inherited collation

- **Found by:** A model-run test of upgrades.
- **Symptom:** [The bug after `drop`](#after-drop-a-schemas-ttl-deleted-documents-that-its-filter-does-not-match) remained in a database that had adopted no version since an upgrade or a
  restore. A collated dump failed there with 86.
- **Cause:** Only an adoption recorded whether an index inherits its collation, and a database does not store its schema's definition.
- **Fix:** The leader answers such a `drop` or `create` with `SchemaRequired`, and the statement takes the origin from the definition that the
  front resends. No TTL's duration changes. The catalog has only the newest version, so that decides also in a database that cannot adopt it.
  If it does not declare a unique index, or a TTL index with a string in its filter, that may inherit, `drop` fails with 20.
- **Regression of the first version:** `drop` also corrects an index that an earlier release left stale, so that database's own dump then
  conflicted with it (86). A dump's collated TTL is now skipped if the schema's uncollated one matches a subset of its documents.
- **Later regressions:** [That correction](#drop-changed-the-filter-of-an-index-with-a-stale-collation) lost documents and is undone, and
  [an unadopted version](#create-applied-the-unique-index-of-an-unadopted-version) no longer decides for an uncollated index.
- **Tests:** `crates/query/tests/declared_collations.rs`, and in `unknown_collations` the fault cases `drop_after_upgrade`,
  `drop_in_restored_database_with_failed_adoption`, `collated_dump_into_upgraded_database` and `dump_with_stale_collation`.
- **Cost:** One more round trip for those commands, and the refusal.
- **Open:** An index whose collection was dropped before the upgrade stays stale until the next version
  (`unknown_collations.drop_before_upgrade`). Correcting it needs a build over existing documents, which was the
  [second failed attempt](#after-drop-a-schemas-ttl-deleted-documents-that-its-filter-does-not-match).
- **Refuted lead:** `mongorestore` of `"a"` and `"A"` from an uncollated dump into a case-insensitive collection with an inheriting unique index
  logs 11000 for one and exits with 0. MongoDB 7 does the same, and with `--drop` both systems restore both documents. An index that declares
  the collation itself outlasts `--drop`, and refuses one as declared.

## A tenant escaped a new validator

- **Found by:** A model-run test of regions.
- **Symptom:** A user filled the 1 MiB of definitions. The schema's next validator did not apply, and violating inserts
  succeeded.
- **Cause:** The failure of the validators-only step was ignored.
- **Fix:** The stored failure says that the validators are missing, and the database refuses inserts and updates with 20
  until a retry stores them. Reserving room instead would not cover the limit on the number of collections, or any other
  cause.
- **Tests:** `test_schema_ownership.py::test_full_definitions_do_not_disable_a_new_validator`.
- **Cost:** Such a database accepts no new document until its owner drops a definition.
- **Later:** A model-run check of this fix found that a version without any validator could block inserts. The
  validators-only step no longer creates collections that have no validation option
  (`test_full_definitions_refuse_no_write_without_a_new_validator`).
