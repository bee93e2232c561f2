# The cost and the timing of checkpoints

## The problem

With 100,000 active databases, a checkpoint finds about 3 KB of changes in each. It read, merged and compressed the newest
runs of every one, which took 75 us per transaction over three replicas. All shards also reached the age limit together, on
all replicas, and throughput halved for 6 s.

A transaction applies 1.1 KB. The floor per replica is about 3.5 us: 0.3 to append it, 2.3 to compress it once, and 0.9 to
write it. The goal was 11 us for three.

## The design

| Part | Choice |
| --- | --- |
| Apply | One arena per shard and checkpoint, with a chain per keyspace. No tree unless a snapshot reads the rows. |
| Small changes | An uncompressed delta, appended without a read. |
| Merging deltas | A quarter of the key range per checkpoint. Segments are in key order, so the reads are sequential. |
| Larger runs | Merged when the newer ones together reach their size, instead of when the next one reaches half of it. |
| Interval | The engine writes its largest shard at a memory threshold. The log's limit, now 768 MiB, is a backstop. |
| Phase | Shards take turns, and each turn is early by up to 40% of the interval. A hash of the clock is the random source. |

No stored format changed. A shared delta file with its own index was not built: it would save only the descriptors, 2% of
the bytes, and erasure, scrub and moves would each need a second path. Neither was merging on one replica only, which needs
equal files on all of them.

## Each change's gain

`wide` at a tenth of its size, with all servers on 3 cores of a busy machine. Single runs of 30 s, in us of the three stores'
threads per transaction. The figures include the generator's final check of the data.

| Cumulative | Saturated: background, workers | 3,600/s: background, workers | p99 at 3,600/s, ms |
| --- | --- | --- | --- |
| Before | 77, 254 | 77, 378 | 99 |
| The arena, deltas and `crc-fast` | 39, 276 | 36, 388 | 34 |
| [Working sets](working-sets.md) | 38, 223 | 33, 330 | 22 |
| Turns, the longer log, jemalloc, and changes outside the engine | 29, 231 (20 s) | 24, 336 | 23 |

Deltas alone make reads dearer, because there are more runs. Turns were not timed alone. With databases of 4 MB, the
background threads went from 29 and 25 us to 17 and 18, and on `cold` from 120 and 116 to 38 and 42.

An earlier prototype timed the first parts apart, with `storage_benchmark follower` on 25,000 databases of 64 KB, per replica:

| Cumulative | Jobs, us in three runs | Written per byte applied |
| --- | --- | --- |
| Before | 19.4, 17.5, 19.2 | 3.2 |
| The arena | 17.2, 15.3, 17.9 | 3.2 |
| Deltas, lazier merges and `crc-fast` | 12.5, 11.1, 12.1 | 2.4 |
| Three times the log | 8.9, 7.5, 9.1 | 1.6 |

At full size on 9 cores of an idle machine, in the first two minutes of load, the background threads took 14 to 17 us at
saturation and 31 to 40 us at 60 to 75% of it. The goal is missed.

## Pacing the job

We expected checkpoints to be most of the tail, and tried a sleep of 250 us after every six blocks, and no checkpoints at all.
Each cell is the p99 in ms of one step of 12 s, at full size. The first run's host was disturbed.

| Rate | Unchanged | With the sleep | No checkpoints |
| --- | --- | --- | --- |
| 11,300/s, in this order | 38 | 38 | 29 |
| 16,400/s, the sleep first | 66 | 28 | 89 |

The tail remains without checkpoints, and the p99 of a sync was 1 ms throughout the second run. So these runs show neither
that checkpoints cause the tail nor that the sleep helps, and it was not kept. The job only yields its CPU.

## How a checkpoint slows transactions

Slow transactions coincide with checkpoints, but a slow host prolongs both, so that proves no cause. A temporary build therefore made the job run,
pause, or spin without touching memory, at random for 0.7 s each. Full size, 9 cores of an idle machine, 25,700/s for 70 s. The backlog kept a job
active on all three stores, so this is the worst case:

| The jobs | Request step, us per transaction | Run queue wait of the stores' workers, of the fronts', summed % | p50, ms | Median p99 of an interval, ms |
| --- | --- | --- | --- | --- |
| Pause | 56.1 | 0, 0 | 11.6 | 33 |
| Spin | 61.5 | 39, 53 | 18.2 | 52 |
| Run | 65.1 | 35, 59 | 19.2 | 70 |

**Most of the harm is competition for CPUs**, since spinning does it too. Seven workers leave two of the nine cores, and a niced thread still gets its share
of a worker's. In an ordinary load, with 0, 1, 2 and 3 stores writing, the unpinned and pinned intervals together had 8, 18, 23 and 27% of their transactions above 25 ms.
Without any job the median p99 was still 32 ms at this rate, which is 79% of saturation. So no change to checkpoints alone reaches the limit there.

| Other suspect | Evidence |
| --- | --- |
| Eviction from working sets | Real but small. Frozen changes count until the job ends, so it took 0.12 us per request during a store's own checkpoints, and 0.03 otherwise, of about 10. |
| Reads through frozen changes | Misses took 1.5 us per request instead of 1.4, which is the slowdown of all other work. |
| The log's syncs | Their mean, weighted by duration, was 1.4 ms with running jobs, 1.3 with spinning ones and 0.9 with paused ones. |

A checkpoint runs so often because of its cost, not because of the log: 24 to 43 us per transaction is most of a core. Copying into the page cache is 26% of the
job's samples, probably with the host's faults on new pages, and LZ4 is 24%.

A second load of 100 s switched the remedies every 2 s. Each cell has the share of transactions above 25 ms, the median p99 of an interval in ms, and the jobs' us per transaction:

| The job | Unpinned | Every worker on a CPU of its own |
| --- | --- | --- |
| Unchanged | 12.7%, 48, 43 | 24.4%, 53, 37 |
| Limited to 40% of a CPU | 6.5%, 46, 29 | 13.2%, 43, 30 |
| In the idle scheduling class | 6.9%, 39, 35 | 13.7%, 48, 27 |

Neither remedy was adopted on this one run. Both halve the share, but they also deferred work to the unchanged intervals, which flatters them. Each would need a way
to hurry when memory runs short, and a thread cannot leave the idle class. Pinning all workers made syncs slower, 2.0 to 2.7 ms against 0.8 to 0.9.

## What did not help in the prototype

| Attempt | Bytes written per byte applied |
| --- | --- |
| Deltas with the old size ratio | 2.7 against 1.7, and with the old interval 4.2, which is worse than no deltas |
| A rotation of 6 checkpoints instead of 4 | 11% less, for 0.6 more reads per cold database |
| Compressing at 16 KiB instead of 32 | 13% less, and no less CPU time. 24 KiB was chosen |
| Dead bytes up to half of the live ones | 6% less, for 12% more disk |

## The log's syncs

For the prototype, three threads synced 120 KiB every 2 ms, while three others each wrote and deleted 96 MiB per second, on
ext4 with `discard`. The wrong guess was that the writes disturb the log. Most of it was the discard of a deleted segment.

| Segments | p99 of a sync, ms |
| --- | --- |
| None | 0.9, 1.7, 2.2 |
| A sync every 2 MiB | 7.0, 7.9 |
| `sync_file_range` every 256 KiB | 8.3 |
| **The same, and truncated in steps of 4 MiB** | 2.7 |
| The same, with recycled files, which keep erased rows | 1.9, 1.5 |
