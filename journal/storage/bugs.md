# Bugs: storage

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## A bad disk stops a shard whose full stores have discarded their replicas

- **Found by:** A model-run batch of 4,000 simulator seeds, of which only seed 23288 failed. Not tried on real processes.
- **Symptom:** All five stores had full disks. Two discarded their replicas of one shard, and their snapshots failed. Then a bit
  flipped on a third store, and the shard never elected a leader again, although two replicas still had data.
- **Cause:** A discarded replica forgot where its log had ended, so elections counted it as a lost disk. A grant also covered an index of
  up to 2 s earlier and never expired, so a replica could delete a commit that only the leader shared.
- **Fix:** The replica keeps its last position, also across restarts, and is no lost disk for a candidate whose log ends no earlier. A grant
  names a term and an index that a majority of the others holds, and is void for a longer log. The leader relies on no replica with a usable grant.
  Never discarding was not chosen: a disk without room for two copies could not replace an outdated one.
- **Cost:** Until it is rebuilt, the replica counts only toward a unanimous quorum, like a restarted one.
- **Tests:** `recover_from_an_empty_disk_beside_discarded_replicas`, `elect_no_replica_that_lacks_commits_of_a_discarded_replica`, and
  `rebuild/grants.rs`. Seed 23288 passes with the change to elections alone, which leaves its faults the same up to the flipped bit.

## One failed removal kept other shards' data
A model-run test of the operator's tools found it. While one manifest could not be removed, no other removed replica was erased.

**Cause.** All removals of a worker completed in one order, although only those of one shard depend on each other.

**Fix.** The order is kept per shard. It costs nothing.

**Test.** `unremovable_manifest_delays_no_removal_of_another_shard`.

## `compact` left a deleted key in a stored position

- **Found by** model-run tests of recorded requests and of the operator's tools.
- **Symptom.** `createIndexes` timed out, and the documents were deleted and compacted within a minute. One `_id` stayed in
  the files of every replica.
- **Cause.** The definitions hold the key at which a build continues, and `compact` drops only builds older than a minute.
  Unfinished statistics hold such a key too.
- **Fix.** The last step of `compact` moves each position to the next existing key. It passes no row, so a running build
  continues and an interrupted one can be resumed.
- **Test.** `erase_a_deleted_key_from_the_position_of_a_build`, `erase_a_deleted_key_from_the_position_of_the_statistics`;
  the fault case `erased_values.erasure_after_interrupted_index_build`.
- **Cost.** A `compact` that moves a position writes the definitions, so a disk whose log is exhausted refuses it.

## Drops freed nothing after another program had filled the disks

- **Found by** a model-run test of the operator's tools, with default settings.
- **Symptom.** The stores held 400 MB of recent inserts when the disks filled. All drops succeeded, but 60 s later nothing was free.
- **Causes.** A failed checkpoint was retried with the same frozen changes, so the dropped rows had to fit on the disk before
  the log could go. And a follower stopped applying at 64 MiB of unwritten changes, so it never reached the drop.
- **Fix.** The retry of a checkpoint that found the disk full includes the later changes up to a drop, unless that makes it larger.
  While checkpoints fail, a follower applies up to 64 MiB beyond its share of the memory budget.
- **Cost.** That memory, and the next checkpoint of such a follower can be larger, so it needs more free space at once.
- **Tests.** `test_drop_frees_disks_on_which_checkpoints_of_its_documents_fail` and
  `drop_discards_the_rows_of_a_checkpoint_that_does_not_fit`.
- **Not changed.** Deleted documents and dropped collections of a database that remains still wait for the failed checkpoint.

## Exceptions to the erasure deadline

- **Found by:** A model-run reading of the manual and the journal.
- **Symptom:** `guarantees.md` promises erasure within 5 minutes, while `storage.md` lists cases in which it takes longer.
- **Fix for entries that cannot commit:** A group writes its unapplied entries again, in one frame, when their segment expires.
  An entry record already replaces the log from its index on, so the format is unchanged. The old segment goes once that frame is durable.
- **Fix for long replica copies:** An expired segment that only a copy needs leaves the directory and stays open, like a
  storage segment that a snapshot reads. State records describe the log without it.
- **Tests:** `test_dropped_database_leaves_the_log_of_a_store_without_a_quorum`, `disk_tests.rs` and `random_tests.rs` in
  `crates/replication`, the simulator, and the fault case `power_checks.power_loss_during_log_rewrite`.
- **Cost:** A stopped group rewrites up to 64 MiB every 3.5 minutes. On a disk below its reserve it does so only if the
  entries fit into the current segment. A sender that restarts during a long copy has lost the entries that its receiver needs.
- **Failed attempt for full disks:** A preallocated file of 16 MiB, removed at the drop, helped only if the other program had
  stopped writing. One that continued took the space first.
- **Fix for full disks:** A node allocates up to a quarter of `min_free_disk_bytes` to a file without a name. A write that gets
  ENOSPC shortens that file by its own length and retries at once, and freed space returns to the file at once. With half,
  `durability.disk_reserve_with_eight_threads` failed, because too little stayed free.
- **Test:** `test_erasure_on_full_disk.py`, beside a program that takes all free space every millisecond. Its case with a reserve
  that is too small for a checkpoint is an expected failure.
- **Cost:** Up to 64 MiB per node that `df` shows and `du` does not. Nodes that share a disk refuse writes that much earlier.

| Remaining case | Obstacle |
| --- | --- |
| No free space and a reserve that is missing or used up, or a slow disk | A checkpoint must store the live rows before the dead ones can go. |
| The receiver of a long replica copy | It learns of a drop from the log that follows the copy, like any replica that lags. |
| A deadline below 15 s | Erasure takes several ticks of 1 s. Refusing such a value would stop nodes at the upgrade. |

## A large checkpoint made a disk with free space look full

- **Found by** a model-run repetition of `test_outdated_replicas_are_replaced_on_a_disk_without_room_for_two_copies` under CPU load.
  It failed in 4 of 18 runs, and in none of 30 after the fix.
- **Symptom.** A store reported a full disk for 200 to 600 ms while it installed a replica copy of 80 MB on a disk of 128 MiB.
  A write got 14031 after that store had become ready again.
- **Causes.** The engine subtracts its unwritten changes from the measured free space. A measurement during a checkpoint
  already lacked the part that the checkpoint had written, so that part counted twice. And a leader learned that a follower had
  space again only from the next reply, which an idle group requests after half an election timeout.
- **Fix.** Each measurement records the progress of the node's running checkpoints, and that part of the unwritten changes is not
  subtracted. A follower tells its leaders at once when its disk has space again.
- **Tests.** `running_checkpoint_needs_its_disk_space_only_once`, its variant for another engine, and
  `accept_writes_as_soon_as_a_follower_has_disk_space`.
- **Not changed.** The limit for moves still counts a running checkpoint twice, which only makes them wait for it.

## A full disk's refusal was reported as an unknown outcome

- **Found by** a model-run rerun of the fault cases: `durability.drop_on_unequal_full_disks` failed in most runs.
- **Symptom.** An insert on full disks got error 6, "the outcome is unknown", instead of 14031.
- **Cause.** Since 00b3d94, the front reports a refusal as an unknown outcome if the write had another delivery, as it has after
  a change of leader. The 14031 of the driver's retry used to replace that error. Since 4b992c5 it has `NoWritesPerformed`, so
  the driver reports the first error.
- **Fix.** 4ed03bd bound writes to a term. A leader that rejects a write for a full disk has found no outcome record, so no
  delivery of an earlier term takes effect, and it rejects the other deliveries of its own term. The front now reports 14031
  if all deliveries went to one home, none named a later term, and the first is younger than the session timeout. The rule is
  in `crates/front/src/worker/write_deliveries.rs`.
- **Still error 6.** A refusal after the write was sent to another home, because the database can return there. A driver whose
  first attempt got no answer also keeps its unknown outcome, because that attempt can still run in a later term.
- **Test.** `report_a_full_disk_as_final_only_if_every_delivery_went_to_one_home`, and the fault case.
- **Cost.** None. No format or protocol changes.

## A write hung on a disk that had just filled
Model-run passes of `tests/test_full_disk.py` under CPU load found it. An insert waited for `request_timeout_ms` and got error 6
(unknown outcome) instead of 14031. Nothing was lost. 0e63468 does the same if its background threads are stopped.

**Cause.** A store learned of a full disk only from background jobs: the preparation of the next log segment, and the check of
free space. Their threads have a low priority. If they were late, writes used up the segment, and the next accepted entry failed
with ENOSPC. Such an entry can be neither committed nor refused.

**Fix.** While no spare is ready, the log write itself allocates headroom after its frame: half a segment, at most
4 × `min_segment_bytes`. If that fails, the store reports a full disk while its segment still has room. A follower's
acknowledgement carries the state of its disk after that write.

**Cost.** Near the end of a segment whose successor is late, the log writes as many zeros as data. There is no additional sync.

**Limit.** If a disk fills at once, accepted writes that exceed the headroom still wait, and end with an unknown outcome.

**Failed attempt.** Counting the headroom as capacity delayed the rotation, and so hid a shortened segment from its marker.

**Test.** `report_full_disk_before_an_entry_blocks_when_the_spare_segment_is_late`.

## Long index keys made a shard unreadable
Model-run tests of durability and of queries found it. After 550 MB of index keys of 8,300 bytes in one database, a restart
left the whole shard unreadable on every replica.

**Cause.** A table ended when its index had 16 KiB, so each long key got its own table. The descriptor holds the first and last
key of every table as one row, which grew to twice the data. Readers took a table above 1 GiB, or a block above 2 GiB, for damage.
The start that met it also recorded the replica as empty, which discarded the log after the checkpoint.

**Fix.** A table is full only at 16 times the size of its first and last key. A reader accepts a row of any size that the file
holds, so the stored descriptors open. A start that can read a checkpoint again also keeps the entries that continue it, if the log
still has them. It now keeps them as long as for a lagging replica; the previous release could delete them at once.
A bound on the writer was not chosen, because a checkpoint that can never
succeed stops the shard too.

A descriptor of 2 GiB damaged a replica [without a restart](#a-list-of-tables-above-2-gib-made-a-running-shard-unreadable).

**Cost.** With keys of 16 KiB, a table's index has up to 1 MiB. A large stored descriptor shrinks only as its tables are rewritten,
or when the index is dropped.

**Tests.** `long_keys.rs` and `large_row_tests.rs` in `storage`; `keep_entries_after_a_start_that_could_not_read_the_checkpoint`.

## The scrub overlooked a missing manifest
A model-run test of durability found it. The replica of an idle shard stayed ready without its manifest, and the next start would
have deleted it.

**Cause.** The scrub accepted a missing manifest, which is normal before the first checkpoint.

**Fix.** After that checkpoint, it makes the replica write the manifest again from memory. That needs no peer, and costs nothing.

**Test.** `scrub_restores_a_missing_manifest`.

## A list of tables above 2 GiB made a running shard unreadable

- **Found by** a model-run reading of the storage engine, and later reproduced by a model-run fault case.
- **Symptom.** On 6d89d5c, with one store, 1.1 GB of index keys of 8,300 bytes and a database limit of 2 GiB, the store logged "a replica is
  damaged … row lengths do not match the block" without a restart, and the shard stopped answering, in 3 of 3 runs. Three stores were not run.
- **Cause and fix.** Those of [long index keys](#long-index-keys-made-a-shard-unreadable).
- **Test.** The slow case `large_descriptors.descriptor_above_2_gib`. Today's binary opened that directory, counted all 1,120 documents through the
  index, and did so again after each of two checkpoints and a crash. The same keys damage nothing if that binary writes them.
  CI has only `large_row_tests.rs`, because of the memory.
- **Cost.** With that descriptor and a budget of 8 GiB, the store peaked at 12 GiB.

## The disk reserve took the last free byte

- **Found by** a model-run test of the reserve (`returned_directory.start_on_shared_disk`). No release has the bug.
- **Symptom.** A local cluster started on a disk with 100 MiB free, left nothing, and exited because it could not write `cluster.json`.
- **Cause.** The reserve grew into all free space.
- **Fix.** It grows in steps, and only while three quarters of `min_free_disk_bytes` stay free. Below that it only takes back
  what it has released.
- **Cost.** A node that starts with less free space has no reserve until space returns.
- **Test.** `reserve_grows_only_while_the_disk_has_ample_free_space`.

## Stores exceeded their memory budget

- **Found by** the project's isolation benchmark, and a model-run test of descriptor exhaustion.
- **Symptom.** Six expensive tenants took a store with a budget of 2 GiB past 3 GiB. A brief lack of descriptors ended the thread that
  returns freed memory.
- **Cause.** Cursors retained uncounted blocks and spare capacity, and mimalloc kept freed pages that an early purge did not release.
  The thread stopped at its first failed read of `/proc/self/statm`.
- **Fix.** Retained documents are [copied and trimmed](#sorted-results-retained-whole-storage-blocks). A store returns freed pages at once. The thread
  continues after a failed read.
- **Tests.** `tests/test_resident_memory.py`, and `keep_checking_after_a_failed_read` in `src/allocator.rs`.
- **Cost.** At 4,000 transactions/s on 1,000 databases the stores used 0 to 5% more CPU time, in two pairs of runs. With 250,000
  databases, [page faults cost more](../performance/event-loop.md); that was not measured again.

Single runs of 600 s with six expensive tenants, on 4 cores:

| Variant | Peak, MiB |
| --- | --- |
| Only the copying and trimming | 2,786 |
| Also without transparent huge pages, which was not adopted | 2,630 |
| Also with immediate purging | 2,432 |

A later run of 600 s with default settings peaked at 2,529 MiB, without an election or a bystander error. With the servers on 4 cores
and the data in memory, the bystanders' p99 was 30 ms.

## Sorted results retained whole storage blocks

- **Found by** a model-run stress test.
- **Symptom.** Each open cursor on a sorted result of 3.8 MB added 400 MiB to its store.
- **Cause.** A scanned document is a slice of a decompressed block. Sorts, windows, joins and cursors kept the slice and were charged
  its length. Computed documents could also keep twice their length in capacity.
- **Fix.** Each of them copies a document below 1 MiB, and computed documents are trimmed to 9/8 of their length.
- **Test.** `crates/query/tests/retained_rows.rs`.
- **Cost.** One copy of each sorted document, and one of each result that a cursor keeps.

## Idle cursors retain other databases' old versions on disk

- **Found by** a model-run test of the promises.
- **Symptom.** A tenant with ten small documents repeatedly changed one and left a cursor open, while a database on the same
  shard kept overwriting 24 MB. After 34 to 51 cursors, segments took about 490 MiB of a 600 MiB disk, and that database's
  writes failed with 14031. They resumed within 3 s after the cursors were closed. Nothing was lost. `6d89d5c` has it too.
- **Cause.** Each table of a snapshot holds its whole segment, which the shard's databases share. Cleanup keeps the file
  until its last reader ends. No limit counts those bytes, and a full disk ends no snapshot.
- **Not fixed.** Two designs were considered, and neither was implemented, for lack of time to test it:
  - Punching holes around the tables that are still read. `Segment` counts its readers per file and not per range, so
    a mistake would give a snapshot zeroed blocks.
  - Ending the oldest snapshots on a full disk. The engine would have to attribute obsolete segments to snapshots.
    Without that, a full disk would end cursors and backups that retain nothing.
- **Test.** `pinned_segments.cursors_beside_overwritten_database`, expected to fail. It needs `unshare`.

## A leader with a stalled disk kept its shards
A model-run test of durability found it. With one store's syncs blocked, writes to a third of the databases timed out. Where a
handover did happen, leadership came back every 1.7 s.

**Cause.** The handover required an entry of the shard itself in the stalled write. No replica knew the state of another's disk.

**Fix.** Every reply of a follower describes its disk. A stalled leader hands over whenever the followers with working disks form a
majority. A stalled follower is no successor, and no support for another's rebuild. It declines leadership for 6 s afterwards.
A model-run test of the fix then stalled only the checkpoints: a store whose memory they have not freed for 3 s now hands over too.

**Cost.** Two bytes per reply.

**Tests.** `hand_over_an_idle_group_when_the_log_stalls` and `refuse_a_transfer_to_a_stalled_follower`, and the case
`stalled_checkpoints`.

## One undecodable value stopped every leader
A model's review of the fuzz targets found it. No input is known that stores such a value.

**Cause.** The transaction layer panicked on a database record, schema state or outcome that passed the checksum but did not decode.
Every replica holds the same bytes, so each next leader would have exited too.

**Fix.** Decoding returns a read error. The requests that need the value time out, the first failure is logged, and scans skip the
record. It costs nothing.

**Test.** `serve_other_databases_beside_an_undecodable_value`.

## Full disks deadlocked a region
A model-run test of durability found it. With disks of different sizes, the two smaller ones filled completely, and `dropDatabase`
hung. A single full store never recovered after the drop. Deletes, and stores with many threads, used up the reserve.

**Cause.** A leader looked only at its own disk, and a worker only at its own unwritten changes. A full follower stopped applying, so
it never reached the drop.

**Fix.** A leader refuses writes when no reachable majority has space. A full follower applies while its memory allows, and gives up
its spare log segments. If it is blocked, it discards a replica whose leader's copy is smaller, or would fit after a truncation of
the log, under the rule for damaged replicas. Deletes are refused once the log cannot grow. The reserve counts the changes of all workers. Followers that refuse appends were not
chosen, because they would block the drop.

**Cost.** With one store full and another down, writes are refused.

**Tests.** `refuse_writes_when_no_majority_has_disk_space` and `tests/test_unequal_disks.py`.
`test_full_store_removes_its_recycled_log_segments` shows that 6d89d5c kept its spare segments on a full disk.

## A burst of inserts took all disks to 0 bytes

- **Found by** a model-run test of the operator's tools (`write_bursts.drops_after_write_burst`).
- **Symptom.** With `min_free_disk_bytes` of 30 MB, inserts of 200 MB/s filled three disks of 250 MiB within 1.3 s. Drops then
  timed out, and writes did not resume.
- **Cause.** Free space was measured once a second. Neither the log written since then nor the checkpoints that had ended counted.
- **Fix.** A worker may log an eighth of its share of the measured spare space plus `min_free_disk_bytes`. It requests the next
  measurement at half of that, and its writes wait if they reach the limit first. The measurement is a job of its own, at
  normal priority. Subtracting the logged bytes instead would refuse writes that fit into recycled segments.
- **Cost.** A nearly full disk is measured more often: at the default margin, after each 16 MiB of a node's log.
- **Limit.** Writes that were already admitted still use a part of the margin: 9 of 29 MiB in that case.
- **Test.** `test_burst_of_inserts_leaves_free_space`.

## Three writers took the last space of full disks

- **Found by** a model-run test of the promises.
- **Symptom.** All stores reached 0 free bytes. `dropDatabase` then failed with 262, some reads timed out, and only more disk
  space helped. The triggers were a schema with a new index, `drop` of collections with long index keys, and many
  `findAndModify` commands that change nothing and return 100 kB.
- **Cause.** Only the writes of commands and commits were checked against a full disk. The steps of a schema's index build
  and of background deletions were not, and neither was the outcome record that stores a write's reply.
- **Fix.** `serving/capacity.rs` has the rules for all three.
  - A step that adds index entries fails the adoption, as a violated index does. The validators and longer TTLs still apply,
    and the first request after space has returned starts the build again and waits for it.
  - Background deletions wait while the log cannot grow.
  - A write without changes is refused if the log cannot grow, or if the disk is full and its reply exceeds 512 bytes.
- **Failed attempt.** At first no request waited for that build, as after a violation. A model-run test of the fix
  (`full_disk_adoptions.py`) showed that the first write could then store a duplicate, after which the index was never built.
  The next one (`full_disk_transactions.py`) showed the same for a transaction that had begun on the full disk. Its commit now gets 14031.
- **Cost.** Expired documents stay visible while the log cannot grow, and such a database's first read waits 1 s.
  An index that never fits can fill the disk at each attempt: in one run, 7% of another database's inserts were refused.
- **Tests.** The three in `crates/transaction/tests/leader/full_disks.rs` failed without the fix. The four cases of
  `full_disk_writers.py` each passed 3 of 3 runs with it.
