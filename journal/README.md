# Journal

Why HearthDB is built as it is. Each file records one decision: the problem, the options with their measurements, and the
reason for the choice. An entry describes the code at the time when it was written; the [manual](../README.md#manual) describes
it today. Each area also has a `bugs.md`, with the symptom, cause and fix of each bug.

## Transactions

- [Abort storms](transactions/abort-storms.md)
- [Conflict detection, old versions and outcome records](transactions/conflict-detection.md)
- [Read versions: the leader's applied index, confirmed by the caller's probes](transactions/read-versions.md)
- [One scheduler per database, and work bounded by measured time](transactions/task-scheduler.md)
- [Staged commits](transactions/staged-commits.md)
- [The size limit](transactions/size-limit.md)
- [Bugs](transactions/bugs.md)

## Sessions

- [A transaction that reached two fronts committed in part](sessions/transaction-on-two-fronts.md)
- [One of two concurrent writes of a session was dropped](sessions/concurrent-writes-of-one-session.md)
- [Bugs](sessions/bugs.md)

## Drivers

- [An object mapper's rerun committed without its saves](drivers/rerun-without-saved-changes.md)
- [Libraries mishandle a conflict at the commit](drivers/libraries-after-a-failed-commit.md)
- [Defects of drivers](drivers/driver-defects.md)
- [Bugs](drivers/bugs.md)

## Front

- [The front](front/front.md)
- [Isolation at the front and between nodes](front/front-isolation.md)
- [Overload](front/overload.md)
- [Slow clients](front/slow-clients.md)
- [Bugs](front/bugs.md)

## Queries

- [Query execution](queries/query-execution.md)
- [Regular expressions on PCRE2](queries/regular-expressions.md)
- [Work and memory inside a statement](queries/statement-metering.md)
- [Bugs](queries/bugs.md)

## Schemas

- [Expiry, timestamps and outcome records](schemas/expiry.md)
- [Migration waves](schemas/migration-waves.md)
- [Bugs](schemas/bugs.md)

## Replication

- [Our own Raft core](replication/consensus.md)
- [The shared log](replication/shared-log.md)
- [The restart quorum rule](replication/restart-quorum.md)
- [A failure during a move wave stalled a shard](replication/slowest-voter.md)
- [Bugs](replication/bugs.md)

## Storage

- [The storage engine](storage/storage-engine.md)
- [Erasure](storage/erasure.md)
- [Resident memory](storage/resident-memory.md)
- [Bugs](storage/bugs.md)

## Catalog

- [The catalog and its feeds](catalog/catalog.md)
- [Control commands that arrive late](catalog/late-commands.md)
- [Revocation](catalog/revocation.md)
- [Bugs](catalog/bugs.md)

## Moves

- [Sharding: whole databases in few, thread-bound Raft groups](moves/sharding.md)
- [Placement: declared targets, carried out by each shard's leader](moves/placement.md)
- [The move protocol](moves/moves.md)
- [Bugs](moves/bugs.md)

## Recovery

- [Histories of the catalog](recovery/catalog-histories.md)
- [Quorum overrides on stores](recovery/store-overrides.md)
- [Second instances of a node](recovery/second-instances.md)
- [Empty founders created their region again](recovery/second-founding.md)
- [An empty directory counted toward the catalog's majority](recovery/empty-directory-in-catalog-majority.md)
- [Limits for which no fix is known](recovery/limits-without-a-fix.md)
- [Bugs](recovery/bugs.md)

## Backup

- [Atomic restores, and a backup that survives corruption](backup/atomic-restore.md)
- [Staged databases and the list of schema failures](backup/staged-databases.md)
- [Bugs](backup/bugs.md)

## Operations

- [Bugs](operations/bugs.md)

## Performance

- [The baseline](performance/baseline.md)
- [The event loop](performance/event-loop.md)
- [The speed of the main job](performance/main-job-speed.md)
- [Measurements of release 0.1.0](performance/measurements-0.1.0.md)
- [Other shapes](performance/other-shapes.md)
- [Eight regions on separate machines](performance/eight-regions.md)
- [Thirty million databases](performance/thirty-million-databases.md)
- [What the fixes after 6d89d5c cost](performance/cost-of-the-fixes.md)
- [Unreleased speed work](performance/unreleased-speed-work.md)

## Testing

- [The simulator](testing/simulator.md)
- [Simulating recovery, expiry and overload](testing/simulator-recovery.md)
- [The promise check](testing/promise-check.md)
- [The differential test](testing/differential-test.md)
- [Fuzzing](testing/fuzzing.md)
- [A generator of expensive operations](testing/expensive-tenants.md)
- [Review of the checks' allowances](testing/review-of-allowances.md)
- [Bugs that small transactions and short faults do not reach](testing/review.md)
- [Finding silent differences from MongoDB](testing/unusual-arguments.md)
- [Bugs](testing/bugs.md)
