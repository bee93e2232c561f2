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

## What remains

A rolling restart took 2.4 s for all three stores, and p99 was then 248, 671, 689, 588, 457, 293 and 16 ms. It discards every working set of
the region, and the order of requests cannot add capacity. A planned transfer could warm its successor first, and `/ready` could wait
for that. Neither is built.
