# Where the time goes

## Databases of the real size

[`real`](../../docs/operations/benchmark.md#data-shapes) has 2,000 databases of 4 MB and 29 MiB per store. All runs are release builds, with the servers on 9 cores of an
idle 32-core AMD EPYC virtual machine, and 400 connections. Each loaded new data, took 45 s of saturation, checked every reply, and reconciled the counters at the end.

```bash
scripts/benchmark_main_job.py real --preload-seconds 45 --rates max:15,8000:15,5000:10,max:12:evicted --runs 1 --details
```

### Before

Three alternating runs of 0.4.0 (3436c0fc) and of 886717bd, which has only bug fixes beyond it.

| | Saturated, /s | p99 at 8,000/s, ms | p99 at 5,000/s, ms | Evicted, saturated, /s |
| --- | --- | --- | --- | --- |
| 3436c0fc | 12,889; 12,288; 11,579 | 17.4; 24.3; 20.2 | 10.4; 9.6; 9.6 | 4,747; 4,533; 4,973 |
| 886717bd | 12,567; 11,899; 11,467 | 21.9; 25.5; 35.8 | 11.3; 9.8; 12.2 | 4,561; 4,738; 4,279 |

The next table is the second run of 886717bd. Thread times are from `schedstat`, and the workers' steps from the loop's metrics. No request was traced, so
it has no phases of a transaction; those of `wide` are [below](#the-main-job-on-wide).

| | 8,000/s | Saturated | Evicted, saturated | The limit |
| --- | --- | --- | --- | --- |
| **Transactions/s** | 8,003 | 11,899 | 4,738 | 90,000 |
| Latency at 50% and 99%, ms | 7.0, 25.5 | 30.2, 99.0 | 67.8, 277 | About 3 |
| **Per transaction** | | | | |
| Misses of a working set; sets loaded | 3.9; 0.29 | 3.8; 0.30 | 8.5; 0.43 | 0.15; 0 |
| Blocks read and decompressed | 19.9 | 21.0 | 34.2 | 0.15, or 2 without memory |
| Disk reads, and their KB | 0 | 0 | 12.2, 181 | 0.15, 0.6; or 2, 8 without memory |
| KB written on three replicas: segments; with the log | 9.5; 14 | 9.0; 13 | 9.8; 14 | 1.7; 5.2 |
| **Time per transaction, us** | | | | |
| Store workers: requests, loads and other events, flush, sockets | 97, 103, 52, 90 | 148, 50, 20, 26 | 140, 70, 369, 37 | 23 in all |
| Front workers, without polling | 231 | 153 | 201 | 63 |
| Checkpoints and merges; the allocator's thread; log threads | 122; 19; 35 | 116; 18; 12 | 282; 24; 14 | 10; 0; 3 |
| **Threads, in % of their time** | | | | |
| 3 store workers: requests and events, flush, socket calls, polling | 53, 14, 24, 9 | 79, 8, 10, 3 | 33, 58, 6, 2 | |
| 4 front workers: busy, polling, run queue, blocked | 46, 49, 3, 2 | 46, 36, 7, 11 | 24, 38, 7, 31 | |
| 3 log threads: in a write or sync | 68 | 90 | 68 | |
| Background threads, in cores: computing, kernel, run queue | 0.65, 0.33, 0.58 | 0.93, 0.45, 0.56 | 0.61, 0.73, 1.04 | |

**How the limit was counted.** CPU time is that of `wide` below. By the mix's shares, a transaction reads 6.3 KB of rows in 2.0 key ranges, so a store without memory needs 2 reads of 4 KB.
The rows that nearly all transactions use (profile, habits, newest check-ins, ten newest entries) take 26 KB, which fits the 46 KB of a database. Only edits (10%) and reviews (5%) must then read.
A transaction applies 3.4 KB on the three replicas together, which are written once to the log and once, compressed by half, to a segment.

**Why the slowest 1% were slowest.** The stores' workers were 91 to 98% busy in every column, and the fronts at most half. At saturation the latency is the queue of 400 connections for those three threads.
Evicted, a worker's flush took 350 us more than cached, and its kernel time 210 us more, to submit 12 reads. The disk answered each in 0.22 ms, and no worker waited for it.

PostgreSQL 18.6 ran once on that machine, with the same data, uniform draws and `shared_buffers` of 88 MB on each node: the three stores' budgets together, because its primary leads all databases. Its backends'
private memory was not charged. The virtual CPUs waited 77 s for the host in those 387 s, against under 3 s in the other runs. Steps took 12 s, in this order:

| PostgreSQL | Saturated with 64, 160, 400, 160 connections | p99 with 64 connections, ms | Disk reads per transaction |
| --- | --- | --- | --- |
| With the page cache | 9,985; 8,462; 4,895; 6,358 | 8.6, 9.1 and 9.3 at 3,000, 5,000 and 6,500/s; 12.7 saturated | 0 |
| Evicted | 6,750; 5,788 | 14.2 and 19.7 at 1,500 and 3,000/s | 2.2 and 4.8 saturated, 7.8 and 7.2 at those rates; 70 to 100 KB |

It read less when saturated, so the eviction probably fell behind there, in its favour.

### Each change's own gain

Plain release builds, one run each, on a second machine. Each commit has only its own change to the engine.

| Build | Saturated, /s | Workers, us | Misses | Evicted, /s | Disk reads, and their KB |
| --- | --- | --- | --- | --- | --- |
| 3436c0fc | 11,726 | 249 | 3.9 | 5,004 | 11.2, 162 |
| [Outcome records](../transactions/outcome-records.md), db432fe0 | 15,555 | 185 | 2.4 | 6,959 | 7.5, 103 |
| [Single-block reads](../storage/miss-cost.md), 3290ae12 | 12,194 | 239 | 3.9 | 5,176 | 11.7, 84 |
| [Row eviction](../storage/row-eviction.md), 9ff5f9da | 20,184 | 141 | 2.3 | 6,086 | 7.2, 116 |
| All three, 5283cf36 | 22,032 | 124 | 0.65 | 6,811 | 6.2, 46 |
| With fewer neighbours and no pinned groups, a648ad1d | 20,811 | 132 | 0.72 | 6,644 | 6.1, 45 |

At 15,000/s for 15 s, the last two had a p99 of 19.6 and 28.4 ms.

### After

Commit 92a443dc with [profile-guided optimization](profile-guided-optimization.md), alternating with 3436c0fc on a third machine. The steps were `max:15,15000:60,18000:15,max:12:evicted`, and only the first and last for 3436c0fc.
The plain build then restarted on the same data, which had taken 150 s of load, so that row does not isolate the optimization.

| `real` | Saturated, /s | p99 at 15,000/s, ms | p99 at 18,000/s, ms | Evicted, /s | Its disk reads, KB |
| --- | --- | --- | --- | --- | --- |
| 3436c0fc | 12,009; 12,689; 12,962 | | | 4,823; 4,943; 5,077 | 161; 158; 164 |
| Optimized | 22,741; 25,783; 27,791 | 24.2; 17.3; 16.5 | 42.5; 21.7; 22.4 | 8,250; 10,139; 9,251 | 36; 33; 37 |
| Plain | 20,068; 19,108; 21,043 | | | | |
| Goal | 24,000 | 25 | | 12,000 | 30 |

The virtual CPUs waited 7 s for the host in the first optimized run, and under 2 s in the others. This is the second:

| | 15,000/s | Saturated | Evicted, saturated | The limit |
| --- | --- | --- | --- | --- |
| **Transactions/s** | 15,000 | 25,783 | 10,139 | 90,000 |
| Latency at 50% and 99%, ms | 6.1, 17.3 | 14.5, 34.2 | 17.3, 328 | About 3 |
| **Per transaction** | | | | |
| Misses of a working set; sets loaded | 0.71; 0 | 0.75; 0 | 2.0; 0 | 0.15; 0 |
| Blocks read and decompressed | 10.0 | 9.5 | 8.4 | 0.15 |
| Disk reads, and their KB | 0 | 0 | 4.4, 33 | 0.15, 0.6 |
| KB written on three replicas: segments; with the log | 10.7; 14 | 10.1; 14 | 7.1; 11 | 1.7; 5.2 |
| **Time per transaction, us** | | | | |
| Store workers: requests, other events, flush, sockets | 33, 23, 30, 75 | 55, 3, 19, 21 | 69, 19, 67, 45 | 23 in all |
| Front workers, without polling | 171 | 111 | 162 | 63 |
| Checkpoints and merges; the allocator's thread; log threads | 107; 12; 17 | 99; 12; 11 | 166; 12; 16 | 10; 0; 3 |
| **Threads, in % of their time** | | | | |
| 3 store workers: requests and events, flush, socket calls, polling or waiting | 28, 15, 38, 19 | 50, 16, 18, 16 | 30, 23, 15, 32 | |
| 4 front workers: busy | 64 | 72 | 41 | |
| Background threads, in cores: computing, kernel, run queue | 1.08, 0.53, 0.90 | 1.73, 0.83, 1.65 | 0.74, 0.94, 1.45 | |

`visits`, in which users arrive and leave, ran once per build on different machines. 886717bd saturated at 13,948/s, and at 6,388/s with 67 KB of reads when evicted. The optimized build had 28,456/s, and 21,885/s with 18 KB.
Its databases have 1 MB and a quarter of the transactions each, so it is not only `real` with arrivals.

`wide` was loaded once per version, took 30 s of saturation, and restarted for each run with 12 s more. A round gave 3436c0fc 29 s of load, and the other data 120 s.

| `wide`, by round | Saturated, /s | Blocks per transaction | p99 of 60 s, ms |
| --- | --- | --- | --- |
| 3436c0fc | 25,802; 29,788; 28,020 | 1.2; 1.4; 1.7 | Not run |
| Optimized | 35,244; 28,748; 28,183 | 1.2; 1.9; 2.2 | 25.2 at 27,000/s; 27.6 at 24,000/s; 25.7 at 21,000/s |
| Plain, after it | 26,184; 29,079; 25,045 | 1.8; 2.1; 2.3 | Not run |

The only other comparison on equal data had 40,000 databases: 25,977 and 28,910/s for 3436c0fc, and 27,769 and 28,165/s for a plain build of 6c468989.

### After the checkpoints stopped looking up every row

In the runs above, the 9 cores were full at saturation, and checkpoints took as much as the workers. Evicted, the checkpoints fell behind and writes waited for them: the workers were 68% busy, p99 was
19 times p50, and unwritten changes displaced 24 of the 54 MB of working sets. We guessed that merges read their inputs too slowly. The cause was [the size estimate](../storage/small-budget-costs.md).

Commit b5609737 fixes that. These are **plain** release builds on a fourth machine, in this order. No third run was made, and none with an optimized build.

| `real` | Saturated, /s | p99 of 60 s at 15,000/s, ms | Evicted, /s | Its disk reads, KB |
| --- | --- | --- | --- | --- |
| 3436c0fc | 11,970 | | 5,284 | 159 |
| b5609737 | 27,209 | 11.7 | 24,368 | 14 |
| b5609737 | 30,851 | Not run | 22,497 | 15 |

| Its first run | 15,000/s | Saturated | Evicted, saturated | The limit |
| --- | --- | --- | --- | --- |
| Latency at 50% and 99%, ms | 5.4, 11.7 | 13.8, 32.7 | 14.8, 45.7 | About 3 |
| Misses; blocks; disk reads per transaction | 0.71; 1.5; 0 | 0.70; 1.5; 0 | 1.2; 1.8; 1.0 | 0.15 each |
| Store workers: requests, other events, flush, sockets, us | 35, 28, 31, 81 | 57, 9, 16, 23 | 53, 9, 33, 23 | 23 in all |
| Front workers; checkpoints and merges; log threads, us | 192; 70; 16 | 121; 59; 8 | 123; 65; 7 | 63; 10; 3 |
| Busy time of the store workers and the front workers, % | 88, 72 | 96, 82 | 97, 75 | |

**This last gain corrects the shape more than the product.** Those lookups came from its small budget, which a store of the real size does not have. They also slowed 3436c0fc, so the ratio to it overstates what such a store gains.
`visits` is below their threshold: there the gain over 886717bd, with the optimization, was 2.0 times cached and 3.4 times evicted.

### `real` after the fixes of the limits

Commit e07f8cb2 and 3436c0fc, both plain, alternated on one idle machine under the newer generator. Each run loaded new data and took 45 s of saturation first.
Saturation ran for 15 s, the fixed rate for 60 s and the evicted step for 12 s. No transaction failed, and every run reconciled its counters.

| Run | 0.4.0, saturated | 0.4.0, evicted (KB read) | e07f8cb2, saturated | p99 at 15,000/s | e07f8cb2, evicted (KB read) |
| --- | --- | --- | --- | --- | --- |
| 1 | 12,648 | 5,336 (153) | 30,203 | 11.8 ms | 22,080 (14) |
| 2 | 11,352 | 4,755 (158) | 26,707 | 12.1 ms | 24,028 (14) |
| 3 | 11,929 | 4,975 (163) | 27,058 | 12.2 ms | 24,030 (13) |

These meet the four goals of `real`. The range overlaps that of b5609737 on another machine, so no cost of the fixes in between shows. `wide` was not run.

### Journals and slow clients

Runs of 8 s beside 14,700/s on 40,000 databases. A cell has the other databases' p99 in ms, and the journal's commits per second. The manual had 74 to 117 ms and 52 ms, from a cluster after faults and without a control.

| Build | Control | `append` | `read_append` | `rmw` | `slow` |
| --- | --- | --- | --- | --- | --- |
| 3436c0fc | 11.5; 11.5; 12.4 | 18.1, 4,199; 19.5, 6,706; 19.6, 4,757 | 17.0, 6,288 | 11.9, 231; 13.6, 208 | 14.9; 14.8 |
| 6c468989, on the same machine | 13.5; 13.5; 14.2 | 18.5, 3,534; 20.1, 2,869; 18.5, 5,482 | **26.2, 1,758** | 14.3, 211; 12.9, 218 | 20.5; 17.3 |
| b5609737, on another | 11.4 | 19.1, 8,294 | 16.5, 5,353; 16.9, 6,399 | | |

The fall of `read_append` did not repeat. During the second row the virtual CPUs waited 9 s for the host, against at most 1.4 s. No second exceeded 40 ms with any build, so these runs do not test [the fix of the spikes](../bugs/one-journal-stops-all-writes.md).

### What stands in the way

| Missed goal | Obstacle | Measurement |
| --- | --- | --- |
| Twice the limit on `real` | The three store workers are full again, and the fronts nearly. | 94 to 106 us per transaction, as on `wide`. Checkpoints write 10 KB for 3.3 KB applied. |
| 27,000/s on `wide` | The cost rises with the data. We did not find out why the p99 stayed above 25 ms at lower rates. | Over three rounds the stores' CPU time rose from 108 to 152 us, and the writes from 9 to 13 KB. Those of 3436c0fc rose from 8 to 10 KB under a quarter of the load. |

## The main job on `wide`

`wide` at full size (100,000 databases), commit 88564083, default settings, all servers on 9 cores of an otherwise idle 32-core AMD EPYC
virtual machine. One run: 62 s of saturation by 1,000 connections, of which the last 12 s were traced, and then 30 s at 25,000/s. Other hosts of the same
kind saturate at up to 39,000/s, so this one is slow.

A temporary build recorded the time of every request at the generator, the front and the store, and every loop iteration, log write and checkpoint, on
one clock. Those records cover 96% of the requests; the others are mostly commits that a front answers itself. Shares of threads are from `schedstat` and the
loop's step metrics. The generator checked every reply, but skipped its final reconciliation.

| | 25,000/s | Saturated | The limit |
| --- | --- | --- | --- |
| **Transactions/s** | 24,990 | 28,546 | 90,000 |
| CPU time of all servers per transaction, us | 330, with polling | 288 | 100 |
| Latency at 50%, 90% and 99%, ms | 9.3, 21.1, 47.9 | 32.0, 57.2, 98.0 | About 3 |
| **Phases in ms, summed over a transaction's round trips** | **Typical; slowest 1%** | **Typical; slowest 1%** | |
| Waiting for a free connection of the generator | 0.1; 5.1 | 0; 0 | 0 |
| Think time | 2.0; 2.6 | 1.9; 3.1 | 2.0 |
| Queue at the front | 0.6; 1.9 | 3.2; 5.9 | 0 |
| The front's iteration, until it writes to the store | 0.4; 1.2 | 2.0; 3.9 | 0.05 |
| **Queue at the store** | 0.9; **16.5** | 4.5; **36.3** | 0 |
| Execution, with the rest of a batch of prefetched requests | 0.1; 0.4 | 0.4; 0.8 | 0.02 |
| A commit waits for the leader's next log write | 1.1; 5.9 | 2.0; 11.5 | 0 |
| That write and its sync | 0.5; 1.3 | 0.6; 1.6 | 0.4 |
| Replication and applying, after that sync | 1.2; 7.7 | 5.4; 15.1 | 0.05 |
| **A reply waits for the end of the store's iteration** | 0.9; **14.7** | 4.1; **32.0** | 0 |
| Queue at the front, for the reply | 0.3; 0.9 | 2.0; 2.4 | 0 |
| Confirmation by probes and the session registry | 0.5; 0.4 | 2.5; 0.8 | 0.05 |
| The front's write, until the generator has read it | 0.8; 2.5 | 3.2; 5.4 | 0.1 |
| Total | 9.3; 61.2 | 32.0; 119.0 | About 3 |
| **Threads, in % of their time** | | | |
| 3 store workers: computing, socket calls, polling, run queue | 69, 28, 3, 0.3 | 82, 13, 5, 0.3 | |
| 4 front workers: computing, socket calls, polling, run queue | 21, 64, 14, 0.5 | 24, 62, 9, 3 | |
| 3 log threads: on a CPU, run queue, disk (syncs times their median) | 9, 7, 20 | 6, 6, 14 | |
| Checkpoints, in cores: user code, kernel, run queue | 0.46, 0.39, 0.31 | 0.39, 0.55, 0.12 | 0.25 |
| The allocator's threads, in cores | 0.13 | 0.14 | |
| Idle cores | 0.7 | 0.9 | |
| **CPU time per transaction, us** | | | |
| Store workers: requests, flush, other events, socket calls | 53, 15, 15, 34 | 69, 14, 4, 13 | 19 and 4 for sockets |
| Front workers: user code, socket calls | 34, 103 | 34, 87 | 11, 52 |
| Checkpoints; log threads | 34; 10 | 33; 7 | 10; 3 |

"Typical" is the mean from the 45th to the 55th percentile. No request waited for a disk read.

**How the limit was counted.** Nine cores divided by 100 us. A skeleton with the same sockets and syncs but no user code needs 71 us per transaction, mostly for
the 9.1 socket calls that stock drivers cause. The parts' floors above are estimates, which add the work that no design avoids: parsing, searching, and
[compressing each byte once per replica](../storage/checkpoint-cost.md). The latency's limit is the think time, one sync for the 80% that write, and 4.55 round trips without a queue.
The system is a factor of 3 from both.

**Why the slowest 1% were slowest: one store's worker had more work than time.** At 25,000/s, 72% of their time was spent waiting for a store's loop: the queue, the rest
of the iteration, and the loop passes of a commit.

| Suspect at 25,000/s | Of all transactions | Of the slowest 1% |
| --- | --- | --- |
| Overlapped a store's iteration of over 4 ms that was CPU time | 14% | 96% |
| Overlapped one that was preempted or blocked | Under 1% | 3% |
| Overlapped a front's iteration of over 4 ms, all of which were preempted | 1% | 30% |
| Overlapped a sync of over 4 ms | 8% | 55% |
| Started while a store wrote a checkpoint | 68% | 87% |

They come in episodes: 26 of 299 intervals of 100 ms hold 90% of them. The long iterations handle 250 to 670 requests in 11 ms, which is 17 to 44 us each against a
mean of 12. So a request becomes more expensive for a while, and the queue follows. Even the median interval had a p99 of 27 ms.

The profile of a store's worker is flat: `memmove` has 10%, searching working sets 4%, prefetching 8% and the allocator 6%. In a checkpoint, 43% of the samples are the
kernel's copy into new pages of the page cache, and 10% are LZ4.

### After eviction got a steady rate

The same trace with [that change](slow-episodes.md), for 25 s at 19,840/s, which was 75% of the saturation of that host (26,461/s). The load is lower than above, so the
two tables do not show its gain. The latency at 50%, 90% and 99% was 6.5, 11.5 and 22.8 ms.

| Phases, ms | Typical | Slowest 1% |
| --- | --- | --- |
| Think time, and waiting for a connection | 2.0 | 3.3 |
| Queues and iterations of the front, and the reply's way to the generator | 1.1 | 6.1 |
| Queue at the store, and the rest of its iteration | 0.9 | 12.5 |
| Execution | 0.1 | 0.3 |
| Waiting for the log write, its sync, and replication | 1.0, 0.4, 0.7 | 2.5, 1.1, 3.8 |
| Confirmation | 0.2 | 0.8 |
| Total | 6.5 | 30.4 |

### What stands in the way of 35,000/s within 25 ms

| Obstacle | Measurement |
| --- | --- |
| The stores' workers | 100 to 109 us per transaction at saturation, on three threads. That allows 27,500 to 30,000/s, and no function has over 3% except `memmove`. |
| The fronts' workers | 121 to 131 us on four threads, or 30,500 to 33,000/s. 71% of that is socket calls, mostly the sends to clients. |
| No spare core | At saturation the servers use 8.0 to 8.1 of the 9 cores, so neither role can get another thread. |
| The p99 needs a quarter of the capacity in reserve | For some hundred milliseconds at a time, [the host slows a worker's CPU](slow-episodes.md#the-host) by 25 to 70%. |

So the goal needs a saturation of about 47,000/s: 64 us in the stores' workers and 85 in the fronts'. On these hosts both must lose over a third, and the fronts' socket
calls alone exceed their share. `cold` is limited by the stores' workers alone, which spend about a quarter of their time submitting disk reads.

## Eight regions

The tables for 300,000 transactions/s and 40,000 moves a minute on 107 machines are in [Eight regions on separate machines](eight-regions.md#where-the-time-goes).

| Phase | Time | Limit | What sets the limit |
| --- | --- | --- | --- |
| Creating 30 million databases | 1,029 s | 920 s | The catalog's one thread. The other machines were 85 to 92% idle. |
| The load with moves and faults | 600 s, fixed | 484 s | The one thread of each store's network tunnel |
| A transaction in it: typical, slowest 1% | 74 ms, 298 ms | 34 ms, 118 ms | The same round trips over bare TCP |
