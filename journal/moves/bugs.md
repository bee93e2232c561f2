# Bugs: moves and placement

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## The copy of a blocked move kept deleted values

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** while a move waited for disk space, a deleted and compacted document stayed in the target region's files.
- **Cause:** only the first part of a later attempt replaces a failed attempt's copy, and the target answered that part with
  `Busy`. The copy itself occupied the missing space.
- **Fix:** `store_part` deletes the unprepared copy of a lower attempt before it answers `Busy`.
- **Test:** `delete_the_copy_of_a_failed_attempt_without_room_for_the_next` in crates/transaction/tests/leader/moves/overrides.rs.
- **Cost:** a move that does not fit copies its first part of the data again in later attempts, until it is cancelled.
- **Limits:** the deletion follows `compact` by the move's backoff, up to 8 s. A move of which no part reaches the target
  has [its own fix](#the-copy-of-a-stalled-move-kept-deleted-values).

## The copy of a stalled move kept deleted values

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** while the link between a move's regions stalled, a deleted and compacted document stayed in the target region's files.
- **Cause:** only a request from the source or the catalog deleted the partial copy of a failed attempt.
- **Fix:** the target deletes a partial copy after 20 s without a request of its attempt. A running attempt sends an empty part every
  5 s, because it can wait longer than that for its share of a slow link. A row per partial copy, written with the database's record,
  lets a new leader find those copies without reading all records. The periodic sweep finds those of earlier releases.
- **Tests:** crates/transaction/tests/leader/moves/abandoned_copies.rs, and `moved_values.compact_during_stalled_move`.
- **Cost:** a row is written and deleted per move. It has a new key in the sweep's keyspace, which earlier releases never read. The
  target's erasure starts up to about 26 s after `compact`. That is under a tenth of the default deadline, but can exceed a short one.
- **A complete copy:** the link can also stall after the target has stored the last part, and before its answer arrives. The target
  cannot delete that copy on a timer, because it cannot tell this case from a decided move, whose only current copy it holds. The
  first design had the catalog relay the record's `last_abandoned_attempt`. That misses an attempt that ended with its leader, which
  records nothing. So each progress report has a bound: an unused attempt id above every attempt that can no longer be decided. The
  catalog relays it as a `ResolveMove` with an empty range, which already deletes a lower copy and rejects its late parts. It is as safe
  as the first part of a new attempt, which has the same effect. It costs one call per second for each move that takes over a second.

## A waiting move to a full second region never ended

**Found by** a model-run test of the fix in [names-in-a-loading-region.md](../catalog/bugs.md#a-database-in-a-loading-region-lost-its-name).

**Symptom.** With two regions, a waiting move to a region with full disks got no reply if the database was created after they
had filled. Neither did the moves behind it in its queue.

**Cause.** The queue waited for the target's directory without a timeout. The limit of 20 s applied only to a running move.

**Fix.** The leader records the first creation for which a queue stops. If no other directory holds it 20 s later, every queued
move of that queue that a client awaits rolls back with 133. The record ends when the creation arrives or the queue is empty.

**Tests.** `directory_waits.move_to_full_second_region` and `waiting_moves_fail_if_their_queue_waits_20_s_for_a_directory`.

**Cost.** A directory's load of over 20 s gives 133 too. While a move with `wait: false` keeps the queue stopped, later waiting
moves fail at once. A catalog election restarts the 20 s.

## `moveDatabase` succeeded without moving

**Found.** A model-run test of the regions wiped the catalog after a source had decided a move, and moved the database
back. The reply was ok, and the database stayed.

**Cause.** Until its scan, the catalog trusted a route that named the old home.

**Fix.** While a region is unscanned, a move to the recorded home, `cancelMove` and a repeated `createDatabase` first
cancel all lost moves at that home, whose answer names any later one.

**Tests.** `replies_after_a_lost_move_name_the_actual_home` in `crates/catalog/tests/simulation/lost_change_tests.rs`.

**Cost.** For 4 minutes after a catalog loss these commands take one more round trip and up to 200 ms, and fail with 133
if the home is unreachable.

## Moves failed beside a very slow disk

- **Found by:** A model-run test of the fixes for moves. It was a regression: on 6d89d5c these moves succeeded.
- **Symptom:** With 500 ms per log sync on one target store, 4 or 5 of 6 moves failed with 133. After the first fix, some still
  failed with 117: "the target did not prepare its copy within 1s".
- **Cause:** Moves waited for a voter that never caught up. And a commit waits for its leader's own log, so where the slow store led
  the target, the last part of a move took up to two syncs.
- **Fix:** A voter with long syncs that lags for over 4 s no longer paces moves. After three consecutive log writes of over 187 ms,
  a leader hands over if a majority has fast disks, and declines leadership for 6 s.
- **Cost:** The handover ends the shard's open transactions with a retryable error. If most disks are that slow, moves can still fail.
- **Tests:** `stress_known.moves_to_leader_with_slow_disk`, in which 8 of 24 moves failed without the handover;
  `disks.moves_beside_slow_disk`; `hand_over_when_only_the_leader_has_slow_syncs`.

## Moves failed for space that the log could have released

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** The third move of 32 MB into a region was rolled back, although its smallest disk had 594 of 700 MiB free.
- **Cause:** [Moves wait](#queued-moves-filled-the-targets-disks) while the log and the unwritten changes use the space above the margin. A checkpoint
  releases both, but was due only after 256 MiB of log or 210 s, and the move timed out earlier.
- **Fix:** While a disk has no room for moves, but more than its reserve, the log requests checkpoints for all its closed segments.
- **Tests:** `release_the_log_while_moves_wait_for_its_space`, and the fault case `admin_tools.repeated_moves_near_disk_margin`.
- **Cost:** A store with 256 to 512 MiB free, by default, checkpoints after each segment of 16 MiB, and so writes more.

## Moves can fill a follower whose margin is small

This bug is partly fixed.

- **Found by** a model-run repetition of `test_moves_wait_for_space_on_the_smallest_disk` on overloaded CPUs: 2 failures in 72 runs.
- **Symptom.** The follower reported a full disk. It then counts as failed, so in two runs the moves continued until it had no byte left.
- **Cause.** A leader admitted parts until a follower's reply reported low space. Only each shard's lag was bounded, at about 2 MiB, and
  each byte counts twice, for the log and for a table. The test has 8 shards and a margin of 16 MiB; the default margin is 256 MiB.
- **Fix.** A worker sums the parts that each follower has not acknowledged, over all shards that it leads. Moves wait while that sum
  is at least the worker's share of a sixteenth of the margin, or 512 KiB if that is more. Clients' writes do not count, so they cannot
  starve moves. No protocol changed.
- **Effect.** The follower was stopped repeatedly for about 2 s at the start of the moves. The table counts runs with a full disk.

  | Stopped, running | Before | After |
  | --- | --- | --- |
  | 50 ms, 3 ms | 3 of 5 | 0 of 7 |
  | 200 ms, 30 ms | 4 of 4 | 1 of 4 |
  | 250 ms, 4 ms | 1 of 1 | 2 of 3 |

- **Tests.** `limit_the_unacknowledged_move_parts_of_all_groups` and `refuse_parts_while_the_move_window_is_full`. The original test
  is unchanged. Running it alone was rejected in a model-run review, because that would only hide the bug.
- **Cost.** A part that finds the window full is sent again after 50 ms. By default a worker's window is at least 2 MiB. The effect on
  the rate of moves was not measured.
- **Failed attempt.** Counting a follower's unapplied entries against its measured space made no visible difference: 0 of 3, 2 of 6 and
  2 of 3 runs. It was undone.
- **Remains.** The likely cause of the other failures, by reading: a follower that is silent or stalled for 750 ms counts as failed and
  stops no move, and later receives all that it missed. The inserts of a restore have no such window.
  `open_issues.moves_onto_paused_follower`, an expected failure, needs only one pause: moves of 60 MB finish meanwhile, and then fill
  a follower that had 44 MiB free.

## Concurrent moves over a slow link never finished

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** At 10 Mbit/s between the regions, 11 or 12 of 12 concurrent moves of 4 MB failed with 133. One at a time they succeeded.
- **Cause:** Each worker kept 6 MiB in flight at any rate, so parts passed their timeout of 20 s in queues, behind their own resends.
- **Fix:** That window starts at one part, doubles with each round trip, and shrinks while parts wait for over 1.5 s. Parts also stay in the
  [connection's queue](../front/bugs.md#large-replies-made-a-healthy-region-count-as-unreachable), which drops their resends.
- **Cost:** A target shard that accepts no data slows down the worker's other moves to its region. A worker's first move to a region
  takes up to four more round trips.
- **Failed attempt:** A start at 3 MiB still timed out with 4 threads per store, as a model-run test of the fix showed.
- **Tests:** `procedures.concurrent_moves_over_slow_link`, `outage_pacing.concurrent_moves_from_many_workers`.

## Moves to a failed region stalled all others

**Found.** A model-run test of the regions. Moves to a healthy region took 10 to 20 s beside moves to one without a
quorum or disk space.

**Cause.** A worker had one window and one limit of attempts for all targets, and an unconfirmed part kept its share for
20 s.

**Fix.** Both are per target region.

**Tests.** `send_to_one_region_while_another_confirms_nothing` in `crates/transaction/tests/leader/moves/obstacles.rs`.

**Cost.** A worker may have 6 MiB and 256 attempts in flight for each region.

## Queued moves filled the target's disks

**Found.** A model-run test of the operator's procedures. After moves of 144 MB into disks of 100 MiB, 34 of 36 moves were
unfinished, no byte was free, and the region refused all writes.

**Cause.** The target took parts until its disk was full, and kept the unfinished copies while the moves retried.

**Insufficient attempt.** A shard took parts only while twice `min_free_disk_bytes` was free on its leader's disk. But free space
is measured once a second, and in that second the moves used the whole margin, for the log and again for the tables.
Followers were not asked.

**Fix.** Each measurement lets a worker's log grow by a quarter of its share of the space above the margin. Beyond that, moves
wait for the next measurement. Followers report this state with their acknowledgements. The margin covers two log segments per
worker, and a log within it gives up its spares. On a full disk a shard deletes an unfinished copy.

**Tests.** `test_moves_wait_for_space_on_the_smallest_disk`, `stop_moves_before_they_use_the_measured_space_of_any_replica`,
`delete_an_unfinished_copy_on_a_full_disk`, and the fault case `procedures.writes_during_excess_moves`.

**Cost.** Moves stop at least 256 MiB earlier, and slow down before that. One nearly full store stops the moves into all its shards.

**Remains.** A move reserves no space, so fewer moves finish than would fit.

## A move neither finished nor rolled back

**Found.** Model-run tests of the regions and of the core: across a cut link, to full disks, while over 16 MiB of
documents kept changing, and on a slow link.

**Cause.** The source retried without telling the catalog why, and sent rounds of changes without a bound. On a slow
link it froze writes with more changes than one second could carry.

**Fix.** The source reports a blocked move, and the catalog rolls back the moves for which a client waits. An attempt
fails if its changes stop shrinking above 16 MiB, and writes freeze only once the changes are small or have stopped
shrinking.

A large document is sent once for all its updates since the last round. Before, each version was queued.

**Tests.** `crates/transaction/tests/leader/moves/obstacles.rs`, and the fault case `regions.move_across_cut_link`.

**Cost.** A waiting move fails with 133 after 20 s of overload at its target, and with 117 after three attempts that
writes outpaced.

**Remains.** A move with `wait: false` keeps retrying, because nobody would learn of its rollback. `listMoves` shows the
reason.

## Concurrent moves over a link of 100 kB/s repeat their copies

This bug is open. No fix was attempted.

- **Found by** a model-run test of moves over a limited link.
- **Symptom.** 20 databases of 1 MB moved at once, without writes. After 420 s and 42 MB, between 0 and 9 had arrived in five runs.
  The document counts were intact. At 500 kB/s, 60 such moves finish.
- **Cause.** `listMoves` shows attempts that end with "did not prepare its copy within 1s", which is `FREEZE_TIMEOUT`, or with
  "the target is unreachable", probably from `PART_TIMEOUT`. The next attempt copies from the start.
- **Test.** `open_issues.concurrent_moves_at_low_bandwidth`, an expected failure of about 7 minutes.

## Moves send their data repeatedly beside a slow follower

- **Found by** a model-run test of [the window for moves](#moves-can-fill-a-follower-whose-margin-is-small).
- **Symptom.** With one target store limited to 100 Mbit/s, moves over 1 Gbit/s sent 6 to 12 times their data, with and without
  that window. 6d89d5c sent it once, in one run, so an earlier fix caused this. All moves finished.
- **Cause**, by reading. The target discards a part that it answers with `Busy`, and the source sends it again after 50 ms.
- **Fix.** None was attempted. The bug is open. With a margin of 30 MB, the window raised the traffic from 1.3 to 1.9 times the data.
- **Test.** `move_windows.moves_beside_slow_follower`.

## A fifth store filled the other four

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** Adding a store to a nearly full region made writes fail with 14031.
- **Cause:** The [replica count rose](#a-region-of-five-stores-kept-three-replicas) without regard to disk space.
- **Fix:** Stores report their free space. The count rises only as far as each has twice the bytes that it would receive.
- **Cost:** Such a region keeps its lower count, and does not survive every minority until it has the space.
- **Tests:** `raise_the_replica_count_only_if_every_store_has_room`, and the case `fifth_store_beside_nearly_full_disks`.

## A region of five stores kept three replicas
A model-run test on several machines found it. After growth from three stores to five, the loss of two left no database readable.

**Cause.** The replica count was set once, at the region's first start.

**Fix.** It follows the live stores, as the highest odd number that they allow, and falls when decommissioning leaves fewer. A count that the
operator set stays, and a region that was founded with five or more stores keeps at least five. An old record cannot show that its count was
chosen, so it grows too. When the count falls, silent and full stores give up their replicas first.

The first version stopped at five, so seven stores did not survive the loss of three. A commit is on a majority of its shard's `r` replicas. If
the odd `r` is less than the `2f + 1` stores, some minority of the stores holds every copy. So no cheaper placement exists.

**Cost.** By default nearly every store holds all data, so added stores add fault tolerance and almost no disk or write capacity. A region that
needs capacity must fix its count. Version 2 of the placement record.

**Test.** `tests/test_replica_growth.py`.

## A store that was being decommissioned could not restart if another region had its name

- **Found by** a model-run test of the [fix for equal store names](../catalog/bugs.md#two-regions-registered-one-store-name).
- **Symptom.** The store exited with "choose another --name" although it still voted. 6 of 8 databases stayed unavailable.
- **Cause.** The [check at a join](../catalog/bugs.md#a-node-that-joined-under-a-stores-name-disturbed-that-stores-region) exempts a store that its region's map lists. At a restart it ran on the
  cached topology, before the cached map was restored.
- **Fix.** The check is skipped if the cached map shows that the region still uses the store.
- **First attempt.** It skipped the check at every restart. In a model-run test, a drained store then kept running while its region
  had no quorum, and took databases of its namesake's region out of service.
- **Tests.** `store_names.restart_during_decommissioning_with_reused_name` and `stale_state.restart_beside_refused_store`.
- **Cost.** None.
- **Not covered,** by reading. A store whose `cluster-view` file is damaged at that restart.

## A revoked decision of a move deleted the only copy

- **Found by:** A model-run review of the simulator, with only the faults `OverrideStores,OverrideCatalog,Pause`: one seed
  of about 350. It was not reproduced on processes.
- **Symptom:** The catalog routed a database to a shard that did not have it, and its source had deleted it.
- **Cause:** The catalog's scan for lost moves listed a retired copy of an overridden shard. The shard's ownership check
  then revoked that decision, and the target discarded its copy. The catalog acted on the listing afterwards.
- **Fix:** A shard lists no retired copy before its ownership check. The target lists a move that stands.
- **Test:** `list_a_retired_copy_only_after_its_decision_is_confirmed` in `crates/transaction`. The seed passed too.
- **Cost:** None known.

## A link below 1.4 MB/s never counted as slow

**Found.** A model-run reading of the [outage pacer](../replication/bugs.md#a-restarted-store-recovered-slowly-under-load).

**Cause.** A probe of 1 MiB that took more than 750 ms was discarded as a pause of the peer. So nothing limited the log that a
store behind such a link missed, and that store kept its leaders.

**Fix.** Smaller probes follow, sized to take 250 ms. They count if they take 125 to 500 ms, because a pause does not shrink with the probe.

**Tests.** `measure_a_link_whose_probe_exceeds_the_sample_limit` and `ignore_pauses_of_the_peer_during_every_full_probe`.

**Cost.** Writes slow down during an outage of such a store, as for any other slow link.
