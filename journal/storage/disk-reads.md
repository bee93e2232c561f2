# Who submits a disk read

## The problem

`cold` saturated at 11,000/s with a third of the cores idle. A store has one worker by default, so its time per transaction is
the limit. Timers around the engine's functions showed that a worker spent more on starting disk reads than on decoding
them: `preadv2` with `RWF_NOWAIT` submits the read that it refuses to wait for, and the prefetch of the other runs submits more.

The earlier figures of 6.6 to 8 misses and 0.6 to 0.8 set loads per transaction included the generator's final reconciliation,
which visits every database. Without it, at a tenth of the size, there are 3.2 to 4.3 misses and 0.21 to 0.29 loads.

## Options

10,000 databases, three server cores of a shared machine, closed loop. Each figure is a window of 4 s in one running cluster, with
the option switched between windows and the timers included. Microseconds of CPU time per transaction:

| Option | Stores' workers | Read threads | All servers |
| --- | --- | --- | --- |
| The worker submits and prefetches, and a job waits (another run) | 246 | 70 | 543 |
| **The worker submits, prefetches and polls** | 285, 268, 288 | 0 to 1 | 525, 508, 539 |
| The worker submits and polls, without a prefetch | 345 | 5 | 625 |
| `cachestat` first, but the worker prefetches | 249 | 88 | 570 |
| `cachestat` first, and a job prefetches | 199, 195, 202 | 107 to 109 | 521, 531, 534 |

In the last row the total is the same as with polls, and the worker has 29% less. At full size on 9 cores that did not raise the rate:

| Option, one step of 6 s each | Transactions/s | Stores' workers | Read threads | All servers |
| --- | --- | --- | --- | --- |
| Polls, without and with [excerpts](excerpts.md) | 10,363; 10,400 | 289; 265 | 5; 7 | 678; 671 |
| `cachestat` and jobs, saturated and at 10,000/s, on a contended host | 9,739; 10,092 | 228; 228 | 219; 201 | 728; 732 |

The read threads filled the spare cores, and the workers waited for a CPU over a fifth of the time. So polls stay, and commit 8059d5f9 has the
other design, for a machine with more idle cores. It avoids `cachestat` under a seccomp filter, which may kill a process for an unknown call.
`cold` needs fewer reads instead: a quarter of its transactions load a working set, and there are five block reads per transaction.

On `cold`, `POSIX_FADV_RANDOM` on segments changed nothing (201 us on the workers with and without it), although the device's read-ahead was 8 MiB.
Our guess that read-ahead caused the 40 to 50 KB read per transaction was wrong. [Later work](miss-cost.md) found the cause in the prefetch, and removed both.

## Which reads miss

`wide` at a tenth of the size, 15 to 27 s after a start, on overloaded cores, so the times are high:

| Read | Misses per transaction | us |
| --- | --- | --- |
| Entries by key, mostly for the ten newest, whose text is projected away | 0.79 | 14 |
| Check-ins by key | 0.17 | 7 |
| Scans of the two indexes and of the habits | 0.21 | 14 |
| The profile, a habit, the definitions | 0.20 | 10 |
| The database's record | 0.16 | 2 |

Loading neighbours is 13 us of these. [Excerpts](excerpts.md) address the first row.

## Cheaper misses that were not kept

A delta spans most of its keyspace's keys, so a point read loads each one. Commit c3072cfc put a Bloom filter of 62 bits into the unused flags
of a table's summary. A point read also sorts and copies the keyspace's unwritten rows, and commit 51fcf2c1 searched up to 63 of them in place.
One load switched both every 40 ms, with 4,000 databases in the `dev` profile on four shared cores. Per transaction:

| Option | `wide`, 130 s: us in point misses, reads of uncompressed blocks | Files evicted, 50 s: the same |
| --- | --- | --- |
| Neither | 17.9, 0.29 | 82, 0.91 |
| The filter | 16.5, 0.23 | 72, 0.83 |
| The search in place | 17.0, 0.28 | 79, 0.92 |
| Both | 16.8, 0.24 | 74, 0.84 |

At full size, in a release build on an idle machine, both together saved 0.4 to 0.5 us per transaction. The workers' busy time changed by
about 1% at most. We had guessed that deltas were most of the reads, but compressed blocks are: 0.57 and 1.2
per transaction. Scans and the loading of neighbours also need the deltas that a point read skips. So the filter does not justify a new version
of the stored format, and the search's gain is within the noise.

## Eviction in steps

A tick could evict 256 working sets, and a division of the memory 8 MiB of blocks, at once. At the measured 1.2 us per step of the queue
and 38 to 44 us per division on average, neither was a visible stall at a tenth of the size. At full size a division took [up to 7 ms](page-faults.md). A busy worker now frees at most four
sets and 128 KiB of blocks per call. That bounds the stall by construction; no gain has been measured.
