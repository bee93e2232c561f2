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
