# Resident memory

## The problem

A store's resident memory was up to 2.5 times `memory_budget_bytes`. We suspected the engine's accounting, and buffers
pinned by small slices. Both guesses were wrong: a counting allocator showed 115 to 140 MiB of live allocations at a
budget of 256 MiB, and 400 to 510 MiB at 1 GiB. The excess was all inside mimalloc.

## Measurements

Single runs of 20 to 25 s with 8,000 or 12,000 databases of 64 KB and a budget of 256 MiB. Three or four clusters shared
16 cores, so the throughputs were too noisy to compare. The figures are the peaks of the three stores, in MiB.

| Variant | Files cached, 4,000/s | Files evicted, saturated |
| --- | --- | --- |
| Purge delay of 60 s, 64 read threads | 329 to 351 | 500 to 544; the release, with 70 threads, 612 to 655 |
| Purge delay of 100 ms | 241 to 258 | |
| No transparent huge pages | 273 to 274 | 353 to 370 |
| Both | 200 to 203 | |
| Purge above the budget | | 479 to 486 |
| The same, no huge pages | | 322 to 339 |
| The same, and `page_full_retain=0` | | 310 to 327 |
| 8 read threads | | 375 to 379 |
| **8 read threads, purge above the budget** | | 296 to 319 |

At 1 GiB, with 30,000 cached databases at 12,000/s, the peaks were 803 to 901 MiB and no purge was needed.

There are two causes. Freed memory is hardly reused across size classes, so a process grows to the sum of their peaks.
And every thread owns a page of each class, which huge pages make resident: about 5 MiB per thread.

## Decision

A short purge delay costs page faults at all times ([event-loop.md](event-loop.md)), and turning huge pages off cost the
main job 4 to 8% of CPU time. So both stay, a thread purges only above the budget, and the default number of read
threads follows the budget. A first version purged at every check while above it, which lowered nothing further.

Alone on the cores, with files evicted and a budget of 256 MiB, the release peaked at 577 to 651 MiB and 19,134
transactions/s, and this version at 308 to 312 MiB and 17,319/s, or 16,697/s with 64 read threads. Those are single runs
of 15 s on a machine with host steal, and the versions differ in much else, so the cost of the purge itself is unknown.

The block cache counts requested bytes, not size classes, which are up to a quarter larger. That was left, because the
engine's shares are never full together.
