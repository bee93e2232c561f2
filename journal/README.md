# Journal

Why HearthDB is built as it is. Each file records one decision: the problem, the options with their measurements, and the
reason for the choice. An entry describes the code at the time when it was written; the [manual](../README.md#manual) describes
it today. Each area also has a `bugs.md`, with the symptom, cause and fix of each bug up to release 0.4.0. Each later bug has a file in
`bugs/`.

## Transactions

- [Abort storms](transactions/abort-storms.md): repair and retry scheduling for 150 writers on one document, each measured alone.
- [Conflicts at the statement](transactions/early-conflicts.md): an expiring priority for libraries that mishandle a failed commit.
- [Conflict detection, old versions and outcome records](transactions/conflict-detection.md): serializable commits without locks.
- [Read versions: the leader's applied index, confirmed by the caller's probes](transactions/read-versions.md): no stale read, without clocks or another hop.
- [One scheduler per database, and work bounded by measured time](transactions/task-scheduler.md): why estimates of work let one tenant stall a thread.
- [Staged commits](transactions/staged-commits.md): large commits enter the log in parts.
- [The size limit](transactions/size-limit.md): what counts, so that a full database can shrink and be restored.
- [The cost of a request at the leader](transactions/request-cost.md): summaries of idle databases, prefetching, and what was not worth building.
- [Admission at the store](transactions/admission-at-the-store.md): one controller per event loop, in place of one per front thread and shard.
- [Outcome records that no ordinary request reads](transactions/outcome-records.md): one row per session, and an index in the leader's memory.
- [Bugs](transactions/bugs.md)

## Sessions

- [A transaction that reached two fronts committed in part](sessions/transaction-on-two-fronts.md): why there is a session registry.
- [One of two concurrent writes of a session was dropped](sessions/concurrent-writes-of-one-session.md): telling a retry from another write with its `txnNumber`.
- [One claim per transaction](sessions/one-claim-per-transaction.md): a lease in place of the read before the commit, and partitions in place of one thread.
- [Retryable writes register nothing](sessions/writes-without-registration.md): fronts ask each other only when an outcome record names another attempt.
- [Sessions beyond those that a drop hands over](sessions/sessions-beyond-a-drop.md): a Bloom filter has those that the list of 30,000 omits.
- [Bugs](sessions/bugs.md)

## Drivers

- [An object mapper's rerun committed without its saves](drivers/rerun-without-saved-changes.md): the check of reruns.
- [No rerun of an object mapper's transaction after a write](drivers/no-rerun-after-a-write.md): one rule in place of that check.
- [Libraries mishandle a conflict at the commit](drivers/libraries-after-a-failed-commit.md): Django, MikroORM, and what was tried.
- [Defects of drivers](drivers/driver-defects.md): why no server can fix each.
- [Bugs](drivers/bugs.md)

## Front

- [The front](front/front.md): session tables that threads share, and the first admission controllers.
- [Concurrent statements have no order](front/no-arrival-order.md): why the order of arrival was deleted.
- [Isolation at the front and between nodes](front/front-isolation.md): large messages that stalled other databases.
- [Leaving a front that is cut off](front/cut-off-front.md): which error makes a driver change fronts.
- [A front as a replica set of one member](front/replica-set-mode.md): for software that otherwise disables transactions.
- [Overload](front/overload.md): admission control, measured and replaced.
- [Slow clients](front/slow-clients.md): what an open snapshot retains.
- [The front's cost per transaction](front/front-cost.md): cache misses, and each change's gain.
- [Why every statement is still probed](front/probes-of-later-statements.md): two promises need it, so a probe goes to a quorum only.
- [Route misses on every worker](front/route-misses.md): a stale route is harmless, so followers answer.
- [Bugs](front/bugs.md)

## Queries

- [Query execution](queries/query-execution.md): deterministic, bounded statements.
- [Measured plans and rewritten pipelines](queries/measured-plans.md): trial runs instead of statistics, and what they cost.
- [Shared `$unwind` outputs and read-ahead](queries/large-reads.md): linear time beside a second array, and scans in place of fetches.
- [Covered queries](queries/covered-queries.md): where the types that a key loses are kept.
- [Searches, long arrays and decimals](queries/remaining-gaps.md): early termination, detached fields and fixed-point functions, and why GridFS uploads looked slow.
- [Borrowed rows for searches](queries/borrowed-scans.md): one merge for all scans, and what still takes over 2 ms.
- [Text search as index rows](queries/text-search.md): why no search engine, and where the score is kept.
- [Geospatial indexes on one grid](queries/geospatial-indexes.md): what the `s2` crate does, and what it gets wrong.
- [Regular expressions on PCRE2](queries/regular-expressions.md): why translating patterns was given up.
- [Work and memory inside a statement](queries/statement-metering.md): making a statement interruptible, and counting its memory.
- [Bugs](queries/bugs.md)

## Schemas

- [Expiry, timestamps and outcome records](schemas/expiry.md): why expiry is a commit, not a filter on reads.
- [Collations that never change](schemas/fixed-collations.md): one rule instead of origins and suspended TTLs.
- [Bugs](schemas/bugs.md)

## Change streams

- [The change history is rows of the watched database](streams/change-history.md): positions that survive moves, at no cost to other databases.
- [The region feed is rows of each shard, merged by a front](streams/region-feed.md): small tokens, and order across moves without clocks.
- [A shard stores a ceiling of its commit times](streams/commit-times.md): `operationTime` across failovers and moves with wrong clocks.

## Replication

- [Our own Raft core](replication/consensus.md): hundreds of groups per thread, in a simulator too.
- [The shared log](replication/shared-log.md): one sync for all groups of a worker.
- [The restart quorum rule](replication/restart-quorum.md): a restarted disk may be an old copy.
- [Suspending a failed voter](replication/suspension.md): a restart beside a dead store was an outage.
- [Spreading a failure over many stores](replication/failure-spread.md): one survivor took all leaders of a killed store.
- [What a store's failure costs its clients](replication/failover-latency.md): the timeout of a silent leader, the order of the backlog, warming a successor, and failures at 70% of the peak.
- [A failure during a move wave stalled a shard](replication/slowest-voter.md): why moves wait for the slowest replica.
- [A shard's time is that of a majority](replication/majority-clock.md): one wrong clock deleted every TTL document.
- [Bugs](replication/bugs.md)

## Storage

- [The storage engine](storage/storage-engine.md): one image per database against a shared LSM tree; both were built.
- [Working sets](storage/working-sets.md): one versioned cache of rows per database, which outlives checkpoints.
- [The cost and the timing of checkpoints](storage/checkpoint-cost.md): an arena, deltas, and shards that take turns.
- [Who submits a disk read](storage/disk-reads.md): the worker, because read threads gained nothing at full size; and which reads miss.
- [What a miss and a purge read and write](storage/miss-cost.md): no speculative reads, and tables that end with their collection.
- [Evicting rows by their predicted hits](storage/row-eviction.md): what a working set keeps when memory is short.
- [Two costs that only a small memory budget had](storage/small-budget-costs.md): size sampling in checkpoints, purges of free pages, and the remaining profile.
- [Excerpts of large documents](storage/excerpts.md): a working set keeps only the small fields that a list returns.
- [Page faults of a store's worker](storage/page-faults.md): the longest stalls, which another thread now takes.
- [Erasure](storage/erasure.md): a deadline for deleted bytes in segments and the log.
- [Resident memory](storage/resident-memory.md): the excess over the budget was in the allocator.
- [The disk space that snapshots retain](storage/snapshot-retention.md): only the readers of the oldest obsolete segments end.
- [Bugs](storage/bugs.md)

## Catalog

- [The catalog and its feeds](catalog/catalog.md): 20,000 creates a second across a WAN, in constant memory.
- [Control commands that arrive late](catalog/late-commands.md): a timed-out drop must not delete the next database.
- [Revocation](catalog/revocation.md): a limit of 10 s that does not depend on the catalog.
- [Removing a region](catalog/region-removal.md): two majorities during the change, and a scan instead of a counter.
- [Bugs](catalog/bugs.md)

## Moves

- [Sharding: whole databases in few, thread-bound Raft groups](moves/sharding.md): the unit of replication.
- [Placement: declared targets, carried out by each shard's leader](moves/placement.md): repair and balancing without the catalog.
- [The move protocol](moves/moves.md): one writable home, and a short write pause.
- [Rebalancing databases between shards](moves/rebalancing.md): added stores took only whole shards, and a hot shard stayed hot.
- [Migration waves](moves/migration-waves.md): measurements of many moves beside other traffic.
- [Large moves bypass the log](moves/bulk-transfer.md): segment files that the log only names, and their pacing.
- [Bugs](moves/bugs.md)

## Recovery

- [Histories of the catalog](recovery/catalog-histories.md): ids that never repeat after lost commits.
- [Quorum overrides on stores](recovery/store-overrides.md): one home for each database after `--lost-nodes`.
- [Second instances of a node](recovery/second-instances.md): a paused process resumes after its replacement.
- [Empty founders created their region again](recovery/second-founding.md): telling a first start from a loss.
- [Explicit bootstrap](recovery/explicit-bootstrap.md): `init` and `override-quorum` replace the inference from empty disks.
- [An empty directory counted toward the catalog's majority](recovery/empty-directory-in-catalog-majority.md): which directories the catalog may recover from.
- [Limits for which no fix is known](recovery/limits-without-a-fix.md): the arguments behind the fault model.
- [Bugs](recovery/bugs.md)

## Backup

- [Atomic restores, and a backup that survives corruption](backup/atomic-restore.md): a failed restore leaves the live database unchanged.
- [Staged databases and the list of schema failures](backup/staged-databases.md): switching a name to another database.
- [No `mongorestore` under a schema, and no silent choices in a restore](backup/explicit-restores.md): refusing instead of reconciling.
- [Checking the indexes of older databases](backup/index-check.md): why it reports and does not repair.
- [Continuous backup](backup/continuous-backup.md): a replicated spool instead of the Raft log, and how a restore finds one database.
- [Bugs](backup/bugs.md)

## Operations

- [Rolling upgrades](operations/cluster-version.md): one cluster version that spreads over the connections, not through the catalog.
- [Bugs](operations/bugs.md)

## Performance

- [Where the time goes](performance/where-the-time-goes.md): the main job by phase and thread, beside the limit.
- [The episodes of a slow store](performance/slow-episodes.md): bursts of eviction, the host, and remedies that failed.
- [The baseline](performance/baseline.md): the first commit that ran the main workload.
- [The event loop](performance/event-loop.md): epoll, and batching the cost of an iteration.
- [Polling, the thread layout, and one hot store](performance/polling.md): the median at light load, and what set the p99.
- [Which statements run in the idle scheduling class](performance/idle-class.md): point reads starved for seconds.
- [The speed of the main job](performance/main-job-speed.md): where the CPU time goes, and each optimization.
- [Profile-guided optimization](performance/profile-guided-optimization.md): the training, and what else was left of the CPU time.
- [Measurements of release 0.1.0](performance/measurements-0.1.0.md): every run, with the worse ones.
- [Other shapes](performance/other-shapes.md): 85 other commands, timed beside MongoDB.
- [Small and large inputs through stock drivers](performance/driver-paths.md): small updates of large documents are the worst gap.
- [One region on 3 to 24 separate stores](performance/scaling-out.md): which costs grow with the number of machines.
- [Thread counts and pinning on nine cores](performance/thread-placement.md): why the default layout stays, and the launcher pins store workers.
- [The cost of TLS](performance/tls.md): cache misses on the fronts, and little on the stores.
- [One write per remote node](performance/relayed-messages.md): relaying between the workers of a node.
- [Spacing writes by the round trip](performance/write-spacing.md): the messages of a transaction, and the packet limit of a large region.
- [Socket calls of a front](performance/socket-calls.md): io_uring and edge-triggered events do not pay.
- [Eight regions on separate machines](performance/eight-regions.md): the full load with faults, where its time goes, and the stalls that its rehearsal found.
- [Thirty million databases](performance/thirty-million-databases.md): what an empty database costs.
- [What the fixes cost](performance/cost-of-the-fixes.md): alternating runs of both versions.
- [Unreleased speed work](performance/unreleased-speed-work.md): what commit f13234e holds.

## Testing

- [The simulator](testing/simulator.md): replayable faults, and a checker of serializability.
- [Simulating recovery, expiry and overload](testing/simulator-recovery.md): what 104,000 passing seeds had missed.
- [The promise check](testing/promise-check.md): a check that was written from the manual alone.
- [The promise check of release 0.4.0](testing/final-promise-check.md): every promise and run, and a hang of the Node.js driver.
- [The check of the core before release 0.5.0](testing/core-check-of-0.5.0.md): every run with 3 and 5 replicas, and why faults must come in bursts.
- [The differential test](testing/differential-test.md): comparing with MongoDB without running it.
- [Fuzzing](testing/fuzzing.md): fuzz targets as ordinary tests.
- [One test runner, and a parallel CI](testing/parallel-ci.md): tests wait for timeouts, so the disk and the ports were the limit.
- [One test framework](testing/one-framework.md): converting 1,205 cases by script without weakening one.
- [The slow tests before 0.4.0](testing/slow-runs.md): every run, and the cause of each failure.
- [Review of the deleted tests](testing/deleted-tests.md): 236 tests, of which one had lost its coverage.
- [A generator of expensive operations](testing/expensive-tenants.md): finding the inputs that stall other tenants.
- [Review of the checks' allowances](testing/review-of-allowances.md): which exceptions in the checks hid bugs.
- [Bugs that small transactions and short faults do not reach](testing/review.md): large values, long statements and long outages.
- [Trying to break the last fixes](testing/breaking-the-fixes.md): an override that dropped a live store's commits, and what held.
- [Two races in a test of sole voters](testing/sole-voter-test-races.md): a setup that finished before the peers were learners.
- [A final read before late messages](testing/final-read-before-late-messages.md): the simulator read the state while a duplicated write was in flight.
- [Simulator seeds before releases 0.4.0 and 0.5.0](testing/final-seeds.md): the bugs that 3,000 seeds had missed, later batches, and the exclusive tests.
- [Finding silent differences from MongoDB](testing/unusual-arguments.md): enumerating what the grammar leaves out.
- [Renaming by script, and assertions](testing/names-and-assertions.md): the old and new names, and which invariants are checked.
- [The hard cases together](testing/hard-cases-together.md): every run under a memory cap, and what it showed.
- [Bugs](testing/bugs.md)
