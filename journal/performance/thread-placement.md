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

All other threads ran on the remaining CPUs. Pinning lowered the p99 in every row, and mostly through the stores' workers. **It is not built.**
Quiet hosts have shown no consistent gain, and a fixed assignment would harm clusters that share cores: it would have to be withdrawn when a
pinned worker waits for its CPU, or when the other threads need more than the remaining ones.

## What showed no consistent effect

| Switch | p99 on `wide`, off and on | On `warm` |
| --- | --- | --- |
| `SCHED_BATCH` for background threads | 79, 43 | 26, 28 |
| Time slices of 100 us for log and read threads, and 500 us for workers | 79, 36 | 26, 32 |
| Reno in place of BBR | 43, 48 | 28, 29 |
| At least 120 us between a polling front's iterations | 43, 45 | 29, 28 |

## TLS

In the same session, TLS lowered the saturated rate of `hearthdb bench` on 5,000 databases by 17%, 26% and 30%, **above the goal of 20%**. In a front's
profile, encryption itself took about 5%. About as much went to rustls's buffers, which belong to a connection and so have left the CPU cache. Its
unbuffered interface would avoid those, and was not tried.
