# The episodes of a slow store

## The problem

[The slowest 1%](where-the-time-goes.md) of `wide` come in episodes of a few hundred milliseconds, in which one store's requests cost two or three times as much as
usual. Profiles of whole runs were flat, and earlier sums had cleared eviction, which takes only about 1% of a worker's time.

Unless stated, figures are from `wide` at full size on 9 cores of an idle AMD EPYC virtual machine, with variants switched at random under one continuous load. Both hosts
were somewhat disturbed: their virtual CPUs waited about 80 s in total.

## Eviction

We cut a profile of the stores' workers into slices of 40 ms of CPU time, and sorted the functions by their variance instead of their mean. That took 22,000 databases on four
shared cores. `trim_rows` had a mean of 0.25% and a maximum of 13%, and `build_excerpt` 0.17% and 16%. The sets' capacity follows measurements of the heap, so it moves in steps,
at full size of 20 to 60 MiB. The worker evicted each step as fast as it could. The bound of four sets per call limited one call's stall, but a loaded worker makes over ten thousand calls a second.

Eviction now begins a sixteenth below the capacity, at a rate that grows toward it. The hard limit is unchanged. At 19,800/s, 75% of saturation, four intervals of 12 s each:

| | At once | At a steady rate |
| --- | --- | --- |
| Eviction's share of 100 ms of a worker, in %: mean, p99, maximum | 0.3, 6.9, 33.4 | 0.7, 4.6, 11.6 |
| p50 and p99, ms | 7.2, 33.3 | 6.5, 18.5 |
| Transactions above 25 ms | 2.1% | 0.2% |
| Quartiles of the intervals' p99, ms | 17.9, 23.2, 32.5 | 17.9, 18.6, 19.1 |

That is one run with few intervals, and the host's episodes fall on them at random, so the size of the gain is uncertain. The switch also flatters the left column: its intervals
first filled the free sixteenth, and so evicted less. The sets hold about 5% less, and the block cache gets that memory. `warm` and `cold` were not measured with the change.

## The host

Every 10 ms a worker timed a loop of additions that touches no memory. It normally takes 3.1 to 3.2 us, and for 0.1 to 1 s at a time 4.0 to 5.4. The workers did not wait in the
guest's run queue then. We infer that the host ran something on the other hardware thread of that core, which a guest cannot prevent. Intervals of 100 ms, by the length of the store's iterations, with steady eviction:

| Intervals | Iteration, us | Requests | The loop of additions, us | The store writes a checkpoint |
| --- | --- | --- | --- | --- |
| The best half | 142 | 3,006 | 3.15 | 17% |
| 50 to 80% | 296 | 3,021 | 3.27 | 32% |
| 80 to 95% | 708 | 3,018 | 3.78 | 41% |
| The worst 5% | 1,573 | 2,977 | 3.94 | 63% |

So the load is the same in all of them, and the CPU is slower. Some checkpoints slow their store without slowing that loop, and others do not slow it at all. They may share a
last-level cache in the first case; the virtual machine has no counters that would show it. The p99 was 15 ms while no store wrote one, 18 with one and 33 with more.

## What did not help

**Starting transactions in order.** A worker that has fallen behind starts all waiting transactions at once, and each round trip then waits for a long iteration. Commit 2a8e8c1f starts only
what fills an iteration of 1 ms, oldest first, and more once the backlog exceeds 16 such batches. We expected half the p99, and a higher saturation from fewer open transactions in
the CPU cache. Instead short iterations cost more than the order gained. Each cell has 13 or 17 intervals of 0.4 or 0.55 s:

| Iteration, batches | Saturated, /s | Median p99 of an interval at 20,600/s, ms | At 23,300/s |
| --- | --- | --- | --- |
| Unchanged | 30,852 +- 840 | 48 | 45 |
| 1 ms, 16 | 28,471 +- 617 | 29 | 75 |
| 0.5 ms, 32 | 27,945 +- 728 | 43 | 78 |
| 2 ms, 8 | 30,452 +- 587 | | |

Backlogs of 0.5 s blurred the middle column. The commit was reverted.

| Other attempt | Result |
| --- | --- |
| Checkpoints sleep for 55% of the time | At 22,500/s, four intervals of 6 s each: p50 21.7 ms against 10.2, and p99 193 against 43. Both had the ordered start. Probably the jobs overlap more, and their changes displace working sets for longer. That contradicts [the earlier run](../storage/checkpoint-cost.md#how-a-checkpoint-slows-transactions), so pacing is not built. |
| Writing replies before the flush, in an iteration of over 0.3 ms | At 19,900/s, 29 intervals each: p50 5.9 ms against 5.8, and a median p99 of 12.8 against 11.8. |
| Syncs spaced by at most 1 ms or 0.5 ms instead of 2 | In the same run: p50 5.4 and 5.4, and a median p99 of 12.7 and 14.4. |
| jemalloc with slabs of 32 KiB, or huge pages for its metadata | On four shared cores, the allocator's share of the workers fell from 6.6 and 6.8% to 5.4 and 5.7%. The second cost 16 MB, and a repetition of the first with fewer size classes showed no gain. |
| Rarer collection of jemalloc's thread caches | 6.8% in the same series. |
| Fat LTO | Its build had not ended after 290 s on 32 busy cores, where the default took 239 s. Its speed was not measured, nor was that of profile-guided optimization. |
