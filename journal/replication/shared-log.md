# The shared log

## Problem

Every commit is synced on three disks, and a sync costs about 65 us of CPU plus two thread wake-ups. One log per group
would sync once per group, so all groups of a worker share one.

## Options

| Option | 64 KB write and sync, measured alone | Why not |
| --- | --- | --- |
| `raft-engine` | 217 to 267 us of CPU, p50 0.67 ms | In its default mode, 5 of 300 single-bit errors silently dropped most entries. It does its own I/O, so the simulator cannot run it. |
| Appending to a file | 230 us, 0.73 ms | Each sync also commits the file system's journal. |
| **Overwriting pre-written segments with `O_DIRECT`** | 77 us, 0.26 ms | Chosen. |

## Decisions

- **The salt is in the file name.** A recycled segment is full of valid old frames, and user data could imitate one. A
  segment header would need two renames and three syncs to change safely; a name changes in one rename.
- **One write is in flight.** Only the last frame can then be torn, so a bad frame before a later header is corruption.
- **The log ends at corruption.** Skipping the bad frame would keep more, but that frame may have replaced entries, and
  their old versions would then precede the new ones. A prefix is a rolled-back disk, which the quorum rule covers.
- **A write never waits for a segment.** Without a spare it extends the current file. That also handles 65 MiB entries, and
  lets the first segment be 256 KiB.
- **One read serves all of a peer's lagging groups.** Reading per group would scan the log once for each of them.

## Spacing the syncs

A busy worker spaces its writes by up to 2 ms, in proportion to its write rate. Three alternating runs of 4 s each on an
idle 32-core EPYC machine, `quick` profile, three single-threaded stores and two fronts on 9 cores, 5,000 databases of
32 KB. `raft_log.max_sync_interval_us=0` turns the spacing off.

| | No spacing | Up to 2 ms |
| --- | --- | --- |
| Syncs per second and store at 20,000 transactions/s | 1,390 to 1,460 | 461 to 463 |
| Store cores at that rate | 2.89 to 3.00 | 2.53 to 2.63 |
| p50 and p99 at that rate, ms | 8.2 to 8.6, 16 to 31 | 9.0 to 9.3, 18 to 21 |
| Saturation, transactions/s | 37,700 to 40,400 | 38,500 to 40,800 |
| p50 at 300 transactions/s, ms | 4.25 to 4.30 | 4.13 to 4.21 |

Spacing saves 12% of the stores' CPU at partial load and costs 0.8 ms of p50. We expected a gain at saturation too, but
it is within the noise: a saturated worker's iterations are already longer than a sync. The log threads were 6% of the
samples in a profile of saturated stores.

## Limiting the catch-up rate

A store was killed for 5 s at 55% of saturation, three alternating runs with two threads per store. In the first second
after its return, the other databases' p99 was 43 to 57 ms without a limit, and 28 to 44 ms with reads limited to three
times the write rate. That layout had more threads than cores and a p99 of 20 to 94 ms before the fault, so the gain is
weak evidence. We kept the limit because it bounds the interference.

## Restart

A store with 818 MB of log, retained for a dead peer, opened in 0.47 to 1.21 s with a peak of 290 MB of memory, on a loaded
machine. Entries that a checkpoint covers are indexed but not kept in memory.

## Replication's share of the main job

In one profile of the `wide` workload, with 3,000 databases on 3 cores and tmpfs, all functions of this crate took 1.8% of the
samples, none over 0.1%, and the log's threads 2.9%. An entry holds every commit of a shard since the last write, the commit
index travels with the next append, and a worker's messages to one peer share a batch. So removing allocations or messages
per entry was not attempted.
