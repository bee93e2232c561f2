# The cost of checkpoints

## The problem

With 100,000 active databases, a checkpoint finds about 3 KB of changes in each. It read, merged and compressed the newest
runs of every one. A short run showed 33 us per transaction over three replicas. Once the merges had reached their steady
state, one replica alone took over 20 us and wrote 4.4 bytes per byte applied.

A transaction applies 1.1 KB. The floor per replica is about 3.5 us: 0.3 to append it, 2.3 to compress once the 0.85 KB that
are not overwritten first, and 0.9 to write them. The goal was 6 us per replica, apply included.

## The design

| Part | Choice |
| --- | --- |
| Apply | One arena per shard and checkpoint, with a chain per keyspace. No tree unless a snapshot reads the rows. |
| Small changes | An uncompressed delta, appended without a read. |
| Merging deltas | A quarter of the key range per checkpoint. Segments are in key order, so the reads are sequential. |
| Larger runs | Merged when the newer ones together reach their size, instead of when the next one reaches half of it. |
| Interval | The engine writes its largest shard at a memory threshold. The log's limit, now 768 MiB, is a backstop. |

No stored format changed. A shared delta file with its own index was not built: it would save only the descriptors, 2% of
the bytes, and erasure, scrub and moves would each need a second path. Neither was merging on one replica only, which needs
equal files on all of them.

## Each change's gain

`storage_benchmark follower --memory-mib 512 --rounds 4 --transactions 750000`, a quarter of the real scale, on a tmpfs.
Times are us per transaction and replica, as the mean of the four rounds, in three runs. The variants of a run ran side by
side, on a machine that was busy with builds. The last variant took 5.7 us of job time at a quiet moment.

| 25,000 databases of 64 KB | Apply, last round | Jobs | Written per byte applied | In the last round |
| --- | --- | --- | --- | --- |
| Before, `--log-mib 64` | 1.3, 1.3, 1.4 | 19.4, 17.5, 19.2 | 3.2 | 4.4 |
| The arena | 0.7, 0.7, 1.1 | 17.2, 15.3, 17.9 | 3.2 | 4.4 |
| Deltas, lazier merges and `crc-fast` | 1.3, 0.8, 0.9 | 12.5, 11.1, 12.1 | 2.4 | 3.1 |
| The longer interval, `--log-mib 192` | 1.3, 0.5, 0.7 | 8.9, 7.5, 9.1 | 1.6 | 2.3 |

| 1,250 databases of 4 MB | Apply, last round | Jobs | Written per byte applied | In the last round |
| --- | --- | --- | --- | --- |
| Before | 1.1, 1.2, 1.1 | 9.9, 9.7, 10.0 | 1.8 | 2.3 |
| After | 0.5, 0.5, 0.7 | 6.5, 5.8, 6.2 | 1.1 | 1.6 |

`crc-fast` alone took the jobs from 7.3 and 7.7 us to 5.9 and 6.1, of which a profile explains only 0.5. With a budget of
160 MiB and an empty page cache, jobs make 0.06 disk reads per transaction instead of 0.58, and write 3.0 bytes per byte
applied instead of 4.5. They still take about 14 us, because the interval is short.

On a `wide` cluster at 22,000 to 24,000/s, in the first minute of load, all background threads of the three stores took 15
to 22 us per transaction. Appending took 7 us more, nearly half of it page faults. So the goal is missed. The profile is
flat: LZ4 and the kernel are a quarter each. The databases of 64 KB double in size during these runs, so all of them are
rewritten once, which those of 4 MB are not.

The price is more runs. A first transaction with nothing cached made 5.3 disk reads instead of 4.7, and 13.9 instead of 12.3
with 4 MB. [Spilled working sets](spilled-working-sets.md) address that. The files are 4% larger with 64 KB and 3% smaller
with 4 MB.

## What did not help

The figures are bytes written per byte applied, in single runs with `--log-mib 160` or 192.

| Attempt | Result |
| --- | --- |
| Deltas with the old size ratio | 2.7 against 1.7, and with the old interval 4.2, which is worse than no deltas. Collecting segments wrote a fifth of it. |
| A rotation of 6 checkpoints instead of 4 | 11% less, for 0.6 more reads per wake. |
| Compressing at 16 KiB instead of 32 | 13% less, and no less CPU time. 24 KiB was chosen. |
| Dead bytes up to half of the live ones | 6% less, for 12% more disk. |
| Prefetching a batch before applying it | 1.6% of the profile of `store_benchmark` instead of 1.8%. Not kept. |
| Keeping the merge's inputs ordered, and skipping the index of a one-block table | Within the noise. |

## The log's syncs

Three threads wrote and synced 120 KiB every 2 ms, as three logs do. Three others each wrote and deleted 96 MiB per second,
on ext4 with `discard`. Each row is one run of 4 s.

| Segments | p99 of a sync, ms | CPU, us per KB |
| --- | --- | --- |
| None | 0.9, 1.7, 2.2 | |
| Buffered, a sync every 2 MiB | 7.0, 7.9 | 1.3, 1.6 |
| `sync_file_range` every 256 KiB | 8.3 | 1.0 |
| `O_DIRECT` in 256 KiB | 7.0 | 0.5 |
| A sync every 2 MiB, never deleted | 4.3 | 3.7 |
| `sync_file_range`, never deleted | 2.1 | 0.8 |
| **`sync_file_range`, truncated in steps of 4 MiB** | 2.7 | 0.8 |
| `sync_file_range`, recycled files | 1.9, 1.5 | 0.7, 0.3 |
| `O_DIRECT`, recycled files | 1.6, 2.3 | 0.5, 0.4 |

The wrong guess was that the writes disturb the log. Most of it was the discard of a deleted segment. Recycling is a little
better than truncating, but keeps erased rows in spare files. `O_DIRECT` would send the merges and a new leader's reads to the
disk. The 3.7 us are the virtual machine's first touch of memory, which only the growth of the data pays.

## Restart

One store that was killed after 35 s of saturated load read 319 MB of log. It was ready after 0.8 s and had applied
the log after 1.8 s. A log of the full 768 MiB was not measured.

## A regression

A test of moves found that dropped databases stayed in the shards' reported sizes. We blamed the few live bytes that kept
a segment below the bound for collection, and such segments are now collected at once. The test still failed: the keyspace
table had moved to a segment of its own, which doubled the size of an empty shard. A small one now shares a segment.
