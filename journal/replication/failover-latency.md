# What a store's failure costs its clients

## Problem

A paused or isolated store stalled its shards for over 1 s, and the seconds after a store's return were often the slowest of a run.
No failure had been measured at 70% of the peak rate on an idle machine.

## The timeout of a silent leader

A follower campaigns after 600 ms instead of 750 ms. With 5,000 databases at 47% of saturation on 3 cores, the longest stall of a pause fell
from 940 to 733 ms, in one run each. A leader whose thread stalls for 450 to 600 ms can now be replaced too, which aborts its open
transactions with a retryable error. The timeout is a constant of its own, because suspension, slow disks and the loss of a quorum
derive theirs from the election timeout.

## At 70% of the peak

`scripts/benchmark_scenarios.py --peak-rate 21000 --timeline`: 14,700/s, 40,000 databases of 64 KB, a budget of 860 MB, 9 server cores of an
idle AMD EPYC, with the timeout of 600 ms. Without a fault p99 was 12 to 14 ms. No transaction failed. Each row is one run, with the p99 of each
second in ms.

| Fault | Variant | During the fault | After the store's return | Longest stall |
| --- | --- | --- | --- | --- |
| Kill | Default | 128, 36, 26, 24, 24, 20 | 34, 49, 20, 17, 178, 320, 161, 37, 45, 20 | 395 |
| Kill | Limited catch-up | 113, 22, 22, 24, 65, 24 | 22, 20, 28, 107, 18, 64, 20, 13, 14, 14 | 182 |
| Kill | Spaced transfers | 291, 29, 56, 52, 26, 23 | 30, 52, 22, 19, 23, 30, 20, 15, 12, 14 | 358 |
| Kill | Both | 256, 31, 33, 54, 47, 37 | 36, 40, 41, 86, 122, 41, 52, 59, 19, 19 | 421 |
| Pause | Default | 1,410, 550, 156, 77, 37, 27 | 54, 42, 24, 25, 15, 18, 16, 19, 18, 17 | 1,530 |
| Pause | Both | 1,430, 489, 64, 47, 37, 47 | 80, 40, 139, 129, 34, 99, 13, 15, 15, 15 | 1,500 |
| Isolation | Default | 1,100, 205, 36, 84, 29, 24 | 35, 45, 22, 22, 29, 16, 22, 18, 32, 14 | 1,190 |
| Isolation | Both | 1,380, 484, 26, 20, 19, 24 | 32, 58, 34, 23, 25, 15, 17, 13, 14, 16 | 1,480 |

**No row met its goals.** Neither variant acts during the fault, so that column shows the spread between equal runs.

| Variant | Idea | Verdict |
| --- | --- | --- |
| Limited catch-up | A busy worker sends a returning follower at most 48 MB/s, or twice the growth of its log. | Not taken. The first two seconds after the return were better in one run of four. |
| Spaced transfers | A worker hands back one shard every 1.5 s, so that fewer leaders are cold at once. | Not taken. It was better in one run, and mixed in three. |

## Why the stall was twice the timeout

We expected the timeout plus an election. Locally the new leaders start 540 to 650 ms after a pause, as designed. By then a third of the
arrivals, about 3,200 transactions, wait at the fronts, which resend them all at once. The generator runs one transaction per database at a time, so these
are 3,200 different databases, none with a working set on the new leader. All of them started within a few iterations, and then advanced
statement by statement together. The oldest therefore ended with the newest.

| Option | Verdict |
| --- | --- |
| Working sets on followers | Not built. With 35 to 90 KB per database, the leader's third already fills most of the budget. |
| A cheaper first read | A profile of the 300 ms after a takeover is flat. `Block::decode` grows most, from 2 to 4% of the samples in user space. That machine was busy, and in the usable profile the new leaders had led before. |
| A window of resends per route at the front | Not built. The windows add up with the fronts and shards, and limit a distant region. |
| A batch limit at the store, in order of arrival | Not built. Each front thread's backlog arrives as a block, so the oldest request of the last thread would wait for all others. |
| A batch limit at the store, in order of age (chosen) | `Statement::wait_ms` costs one byte. Without a failover no request enters the queue. |

Three details keep the order:

- The transactions that were open at the failure are the oldest, but their retries look new. The store remembers the sessions whose
  handle has an earlier term, and starts their next transaction at once.
- The rate limiter ignores the delay while the backlog paces the thread. Its rate would fall during the backlog, and recover only slowly.
- A request that has waited for 500 ms costs almost nothing in its iteration, because it returns to its front. Outstanding grants
  therefore count against the next batch.

We measured only their sum. One build with a switch, on the same cores and data as above:

| Fault | Order of age | During the fault | After the store's return | Longest stall |
| --- | --- | --- | --- | --- |
| Pause | No | 1,460, 616, 111, 30, 35, 25 | 52, 31, 36, 16, 17, 23, 14, 14, 16, 14 | 1,590 |
| Pause | Yes | 755, 148, 110, 45, 20, 72 | 47, 26, 16, 22, 13, 12, 12, 12, 15, 13 | 846 |
| Kill | Yes | 68, 25, 19, 20, 20, 20 | 36, 24, 22, 31, 40, 42, 31, 24, 22, 18 | 110 |
| Isolation | Yes | 792, 201, 27, 29, 22, 76 | 45, 44, 24, 14, 13, 14, 14, 13, 19, 15 | 867 |

The kill and the isolation followed the pause on the same cluster. A former leader keeps its working sets, so their new leaders were partly
warm, and the kill is not comparable with the earlier ones, which came first. We have not found the cause of the sixth second.

## The rolling restart

It took 2.4 s for all three stores, and p99 was then 248, 671, 689, 588, 457, 293 and 16 ms. We blamed the missing working sets. The stores' metrics of each
second showed a second cause. A store that has just restarted rejects leadership for 1.2 s more, so the next one to stop gave **all leaders to the third store.**
That store had them for 3 s, and 15,468 transactions timed out. A stop now waits up to 1.5 s for such a rejection to end.

In a profile of cold leaders, misses of the working sets were about 60% of the statements' time. A cold database costs its worker about 150 us on busy cores, in 10 misses.

| Option | Verdict |
| --- | --- |
| Send the sets' rows | Not built. It needs an exact log position, and about 230 MB per shard. |
| Keep followers warm all the time | Not built. It doubles the sets' memory, and adds write-through to the thread that limits the main job. |
| Keep only keys on the successor, and load them after a failure | Not built. At the paced rate below it would load little faster than the requests do. |
| `/ready` waits until the leaders are back | Not built then, because it would slow every restart. [Built later](../bugs/k36-rolling-restart-under-load.md), only beside a load. |
| **Send the keys before a planned transfer, and load the rows in a job** | Chosen. Without a transfer it runs no code, and a wrong key cannot change a read. |

All runs had 14,700/s as above, but **three different hosts,** and only the first ran the old code too.

| Host's saturation | Variant | Failures | Worst second's p99, ms | Duration, s |
| --- | --- | --- | --- | --- |
| 29,832 | Before | 15,468 | Over 1,000 | 3 |
| 31,227, the same host | All sets, no pauses, at most 3 s | 0 | 148 | 13.6 |
| 25,307, with 712 s of CPU time stolen in 278 s | The sets with 90% of the uses, a third of the time, at most 10 s | 110,295 | Over 1,000 | 16.5 |
| The same host | 70% of the uses | 0 | 760 | 9.1 |
| The same host | 90%, a sixth of the time | 66,960 | Over 1,000 | 28.9 |
| 25,633, with 25 s stolen in 450 s | All sets, a third or half of the time, at most 10 s (chosen) | 1,534; 0 | Over 1,000; 266 | 27.8; 21 |

- Without pauses a successor loaded 3,000 to 5,000 sets a second. Two such jobs made the workers wait for a CPU 15 to 20% of the time, in a second with 142 ms.
- Paced, it loaded 500 to 1,300 a second on the disturbed host. With 90% of the uses, one warm-up ended after about 1,200 of 6,667 sets. We infer that the eviction queue
  turns so fast under memory pressure that most sets have no uses, and so removed the limit.
- **The pacing and the timeout of 10 s are not shown to be better than the first variant,** which has the best figure. We chose them before the last run.
- The first variant and the old code also ran a kill, after the restart. The seconds after the store's return had 20, 32, 39, 20, 33 and 29 ms, against 38, 123, 77, 44, 63 and 47.

## The last run

Commit 0f8f5d37, on the third host, in this order on one cluster. [The manual](../../docs/operations/performance.md#failures-and-stress) has the other rows, and later runs of journals and slow clients.

| Fault | During the fault | After the store's return |
| --- | --- | --- |
| Kill | 97, 71, 97, 92, 136, 39 | 43, 64, 104, 43, 28, 31, 35, 40, 54, 39 |
| Pause | 789, 390, 137, 40, 52, 48 | 149, 50, 196, 75, 99, 45, 54, 41, 48, 15 |
| Isolation | 794, 250, 25, 23, 45, 21 | 42, 37, 24, 53, 41, 43, 22, 39, 14, 15 |

The rows after them were far worse than before: the bystanders of `append` had 117 ms against 19, and those of slow clients 52 ms against 12. We have three untested explanations: a slower
host, a regression in the builds between, and the sets that the warm-ups had left on followers. The goals were set for a cluster that saturates at 38,000/s.

## What remains

With a store down, each survivor has 105% of the load that it can serve within 25 ms, and was 92 to 99% busy. The rarely used databases also keep loading for 10 s and more, at 400 to 800 a second.
So recovery within 3 s needs a cheaper transaction or more headroom. We found no long iteration during a catch-up, and did not limit it.

## Balancing past an abandoned transaction

The promise check saw a shard stall for 1.03 s. The last attempt of a balancing transfer waited its whole second, probably for a transaction whose region had been cut off. Three attempts now precede it, which
drain for at most 240 ms and abort only what has had 1 s since its first write. The last remains, because a shard that always has a young, slow transaction cannot give each 1 s without holding new ones.

## One journal

A journal's worker is 93 to 96% busy at 20,000 appends a second, with a flat profile. Two items were avoidable.

| Item | Share of the worker | Change |
| --- | --- | --- |
| Indexing the unwritten changes after a miss | 4% | Outcome records had displaced the counter from the working set's history, and no longer enter it. Misses in 6 s fell from 5,530 and 5,870 to 193 and 498. |
| The depth check of the counter's document | 2.4% | A count of the bytes that could be a container's type replaces most traversals. |

Together they changed the rate on 4 busy cores from 7,212 and 7,283/s to 7,645 and 7,400/s, which is within the noise. On 9 cores, the code before had 19,905 and 20,032/s on the first host, and the code
after 18,706/s on the second and 17,664 and 13,421/s on the third. No gain is shown, and 24,000/s is missed.
