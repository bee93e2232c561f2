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

**No row meets its goals.** Neither variant acts during the fault, so that column shows the spread between equal runs.

| Variant | Idea | Verdict |
| --- | --- | --- |
| Limited catch-up | A busy worker sends a returning follower at most 48 MB/s, or twice the growth of its log. | Not taken. The first two seconds after the return were better in one run of four. |
| Spaced transfers | A worker hands back one shard every 1.5 s, so that fewer leaders are cold at once. | Not taken. It was better in one run, and mixed in three. |

## What the figures suggest

We expected the stall to be the timeout plus an election, as on the small data. Here the wait grew for another 500 to 800 ms after the
election, so the two survivors then served less than 14,700/s, although three stores saturate at 30,000/s. The worst seconds after a
restart came several seconds later, which is when leaders are handed back. Both fit a new leader that has no working sets and no summaries. We
have not profiled those seconds. The next step is to do that, and to warm the followers if it confirms the guess.
