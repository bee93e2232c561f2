# What a miss and a purge read and write

## The problem

On aged databases with their files evicted, a transaction read 111 to 180 KB from the disk. A purge rewrote 2.3 MB of each
used database of 4 MB. All figures here come from `quick` builds on four cores of an overloaded machine. Each is one run, so the
counts are reliable and the times are not.

Unless stated otherwise, the cluster has the `real` shape with 1,700 databases of 500 KB, after 300 to 400 transactions each. Per transaction:

| Evicted | Workers' disk reads, KB | Checkpoints', KB | Blocks: descriptors, indexes, deltas, compressed | Runs |
| --- | --- | --- | --- | --- |
| Before | 98 | 13 | 16 in all | |
| With one row per outcome | 52 | 12 | 0.26, 2.7, 1.7, 2.8 | 5.4 |
| And the changes below | 24 | 11 | 0.22, 2.5, 1.4, 2.2 | 5.4 |
| And working sets that evict rows | 6 | 9 | 0.13, 0.44, 0.33, 0.29 | 5.0 |

Only leaders have misses, and all three replicas share the checkpoints' reads. **The bytes were speculation, not blocks.** A read that missed the page cache
prefetched up to 64 KB of every run. It did so also for neighbours, whose failed scan nobody repeats. The kernel added its own readahead, up to 8 MiB on this device.

## Each change's gain

No stored format changed. The same data, restarted for each row, with one row per outcome:

| Cumulative, evicted | Workers' KB | Checkpoints' KB | Blocks | Workers' us |
| --- | --- | --- | --- | --- |
| Blocks and tables end with their key group | 52 | 12.3 | 7.4 | 305 |
| Deferred cursors, and `POSIX_FADV_RANDOM` | 49 | 8.6 | 7.2 | 296 |
| No prefetch for neighbours, and whole tables only up to 16 KB | 29 | 10.1 | 7.0 | 331 |
| **No prefetch of tables. A scan starts the read that each run needs** | 24 | 11.3 | 6.4 | 243 |
| A point read starts the first read of each run too | 26 | 10.7 | 6.5 | 273 |

The last row was dropped at first, and restored when users who arrive were measured: with 8 transactions per visit it took 5.5 attempts
at a miss instead of 6.8, and half the time on read threads, for 8% more bytes.

`storage_benchmark store --databases 1700 --database-kb 500 --memory-mib 25 --zipf-exponent 0 --aging-transactions 500000` separates the layout.
A third of its transactions read, and the figures are per such transaction:

| Cumulative | Indexes | Compressed blocks | Descriptor blocks | Tables per database |
| --- | --- | --- | --- | --- |
| Before | 1.98 | 1.89 | 0.30 | 7.8 |
| Deferred cursors | 1.95 | 1.80 | 0.30 | 7.8 |
| Blocks end with their group | 1.95 | 1.74 | 0.24 | 7.8 |
| Not kept: every table of 16 KB ends with its group | 1.68 | 1.74 | 0.45 | 13.3 |
| Not kept: every table of 2 KB does | 1.14 | 1.80 | 0.48 | 18.4 |

We expected far more from deferred cursors, but a scan inside a group must still open every run. More tables save indexes, and cost about as much
in descriptors, which every checkpoint rewrites. So only runs above 256 KiB are split, which is what the purge needs.

**Where nearly every transaction loads a set, only the bytes fell.** On one store with 1,700 databases of 4 MB, a third of their memory and the old working sets, the workers read
76 KB instead of 133, in 32 blocks both times, and took 765 us instead of 658. That was before point reads started their reads together. Checkpoints took 29 us instead of 28 with the page cache.
With 12,000 databases of 64 KB the engine wrote 0.4% more, and its times differed by up to 17% in both directions.

## Readahead

Without the kernel's readahead, long reads of evicted data need another. The first version belonged to a scan's cursor, and overlooked point reads in key order.
The second keeps its state in the table. One database of 100 MB, evicted, two runs each, in ms:

| Readahead | Forward scan | Reverse scan | Fetch through an index | The same for a fifth, in a transaction |
| --- | --- | --- | --- | --- |
| The kernel's | 80; 85 | 1,292; 1,636 | 112; 120 | 42; 37 |
| Per cursor, at another time | 212; 194 | 199; 209 | 246; 220 | **517; 388** |
| **Per table** | 122; 96 | 120; 115 | 142; 146 | 51; 48 |

So ascending reads of a large evicted database are about a quarter slower than before, and descending ones twelve times faster.

## The purge

A merge already left untouched tables in place. But a database had six or seven, each with several key groups, so each held the end of a
group or an edited document. `storage_benchmark follower --memory-mib 128 --zipf-exponent 0 --purge-rounds 8`, with 145 transactions per database of 4 MB between purges:

| Tables | MB per database: first purge | Later ones, with collection | Descriptor, bytes |
| --- | --- | --- | --- |
| 512 KiB, across groups | 2.31 | Not measured | |
| **A sixteenth of the database, ending with their groups** | 0.78 | 1.4 to 1.7 | 680 |
| The same, with collected tables in segments of their own | 0.78 | 1.3 to 1.6 | 680 |
| A 32nd | 0.59 | 1.0 to 1.5 | 1,050 |
| A 64th, with those segments | 0.43 | 0.4 to 1.0 | 1,770 |

Half of the later purges' bytes are collection, because the holes of a partly purged segment count as dead bytes. Not counting them needs the
allocated size of each file, in the manifest and in the promises about disk space. Rewriting single blocks needs a new table format. Neither was built. A database that arrives by a move has
tables that do not end with their groups, until a purge has rewritten them.

## Checkpoints

Their 55 to 70 us per transaction did not fall measurably. A profile has 24% in LZ4, about 18% in opening, writing back and deleting files, 13% in reads, 12% in page faults
and 10% in descriptors. The small budget of this shape inflates the files and the faults. The writer's buffers shrank from 1 MiB to 256 KiB, which was not timed alone.

| Tried and not kept | Result |
| --- | --- |
| Merging a small run when the newer ones have 1.8 or 2.7 times its size | 7 and 9% fewer bytes written and 4% less time, for 5 and 10% slower point reads |
| At half its size | 12% more bytes, and no faster reads with the page cache |
| At a third, for all runs | 28% fewer indexes and compressed blocks, for 7% more bytes at one age. Misses are now too rare to pay for it |
| A rotation of two checkpoints, with blocks of 16 KiB in deltas | 30% fewer blocks of deltas, for 16% more bytes |
| Blocks of 4 KiB | 10% more compressed blocks read, and 8% more disk |
| Prefetching whole tables up to 64 KB for a scan that must wait | Half as many bytes again for arriving users, and no fewer requests |

## 120,000 segments

| One pass over a shard's segments | With 15,000 | With 120,000 | Now |
| --- | --- | --- | --- |
| Is one revoked? For each open transaction that had read only its working set, while any was | 0.15 ms | 3.6 ms | Looks up the revoked ones |
| Their sizes, at each tick and status report | 0.25 ms | 3.1 ms | The checkpoint job computes them |
| Is one to be collected? After each checkpoint | 1.5 ms | 32 ms | The same |
| Copying the list and encoding the manifest, of 180 KB or 1.5 MB | 1.8 ms | 20 ms | Unchanged, in the job |

The first three ran on the worker's thread. These are timings of the functions on a synthetic list, and no store of that size was run.
