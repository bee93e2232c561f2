# Thread counts and pinning on nine cores

## The problem

The default local cluster has 7 worker threads on 9 cores, and its rate within 25 ms was half of its saturation. We suspected idle cores,
and workers that wait behind log and checkpoint threads.

## Thread counts

Full `wide` at commit e102117, on a 32-core AMD EPYC virtual machine, in steps of 6 s. Latency is p50/p99 in ms.

| Threads per store, per front | Saturated, /s | At 25,000/s | Busy: fronts, stores | A store worker waits for a CPU |
| --- | --- | --- | --- | --- |
| 1, 2 | 26,570; 34,290 (pinned) | 9.8/33; 9.2/43 | 85%, 94 to 100% | At most 2% of the time |
| 2, 2 | 36,222; 33,681 (pinned) | 11.0/56 | 95%, 74 to 85% | 26% |
| 1, 3 | 26,640 | 169/512 | 54 to 70%, 98% | 6% |

**The defaults stay.** All layouts take 230 to 320 us of CPU time per transaction, so a tenth worker only adds waiting. With one thread per
store, log threads waited 2 to 3% of the time, so polling does not starve them. At 25,000/s, never polling gave 12.7/99 and always polling
9.2/41. Nearly every iteration above 5 ms was a store's own CPU time.

The first row seemed to show 29% for pinning. But the unpinned step came right after the load, and at 25,000/s pinning gave 8.3/38 and 7.6/21.

## Method

Single steps vary more than these effects. So the next run drew every switch at random each 0.8 s under one continuous load, and ignored
the first 0.25 s of each interval. A cell is the mean rate or the median percentile of 6 to 30 intervals. The host was heavily disturbed:
the virtual CPUs waited 500 s in the run of `wide` and 117 s in that of `warm`. Rates are a third below those of a quiet host.

## Pinning

| Load | Unpinned | A CPU for each store worker | For each front worker too |
| --- | --- | --- | --- |
| `wide`, saturated | 19,500 | 20,800 | 20,600 |
| `wide` at 15,100/s | 24.2/91 | 13.2/42 | 14.3/40 |
| The same with five front threads | 21.6/87 | 14.9/33 | 13.1/31 |
| `warm`, saturated | 26,700 | 26,500 | 25,800 |
| `warm` at 21,600/s | 13.9/31 | 14.7/30 | 13.1/26 |
| The same with five front threads | 17.9/42 | 12.4/28 | 11.4/25 |

All other threads ran on the remaining CPUs. Pinning lowered the p99 in every row, and mostly through the stores' workers.

A repetition on `wide`, with 52 s of waiting for the host, seemed to refute that. An unpinned store worker waited for a CPU only 1 to 2% of the
time, and we took that for the most that placement could gain. The host's speed drifted far more than the effects: three steps at 22,500/s had a p99
of 19, 46 and 160 ms. So a third run, on a quiet host (6 s), compared the variants within 26 blocks, in each of which each ran for 1 s in a random order.

| Variant | Second run: saturated | At 19,900/s | At 22,500/s | Third run: saturated | Gain per block, with its standard error |
| --- | --- | --- | --- | --- | --- |
| Unpinned | 27,100 | 6.8/17 | 15.6/46 | 32,387 | |
| A CPU for each store worker | 28,100 | 7.5/17 | 13.5/37 | 35,264 | 9.9 +- 2.6% |
| For each front worker too | 27,600 | 7.0/16 | 12.6/34 | 34,694 | 8.4 +- 3.0% |
| Store workers pinned, but the other threads on all CPUs | 27,900 | 7.5/18 | 13.8/53 | | |
| Background threads in `SCHED_BATCH` | 27,300 | 7.8/17 | 13.1/35 | 34,077 | 6.7 +- 3.3% |
| Background threads in `SCHED_IDLE` | 28,400 | 7.1/17 | 11.4/34 | 35,784 | 11.6 +- 2.6% |

In the second run the class was drawn independently of the pinning, and the normal class gave 27,400, 7.1/17 and 15.6/49.

**The launcher of a local cluster pins busy store workers.** The idle class gains as much, and would also serve separate nodes. But an unprivileged thread
[cannot leave it](idle-class.md), so any other busy program would starve checkpoints, and with them all writes. An affinity can be withdrawn, which
the launcher does when a pinned worker waits 10% of the time, the fronts' workers 15%, or the other threads two CPUs' worth. Those limits were chosen, not tuned.
On a machine with three runnable threads per CPU it pinned nothing, and beside an idle cluster it used 0.03% of a CPU.

The finished mechanism was switched on and off every 3 s, twelve times per load, on a somewhat disturbed host (30 s). It gained less than the third run had shown:

| `wide` | Off | On |
| --- | --- | --- |
| Saturated | 28,405 | 29,357, or 3.6 +- 3.0% more |
| At 19,900/s: median and worst p99 of a second | 20, 59 | 19, 41 |
| At 22,700/s | 36, 99 | 30, 107 |

Fronts stay unpinned. In another run at 25,700/s on a quiet host, pinning all workers doubled the share of transactions above 25 ms, and a sync took 2.3 ms in place of 0.9.
A layout in which store workers take most of the CPUs may behave alike, and was not measured.

All three workers were pinned in 103 of 108 samples, and none 250 ms after nine busy processes had started on the same CPUs. **The goal of 35,000/s within 25 ms is still missed by far.**

## What showed no consistent effect in the first run

| Switch | p99 on `wide`, off and on | On `warm` |
| --- | --- | --- |
| `SCHED_BATCH` for background threads | 79, 43 | 26, 28 |
| Time slices of 100 us for log and read threads, and 500 us for workers | 79, 36 | 26, 32 |
| Reno in place of BBR | 43, 48 | 28, 29 |
| At least 120 us between a polling front's iterations | 43, 45 | 29, 28 |
