# The speed of the main job

The goal was 65,000 transactions/s at a p99 of 25 ms on 9 cores, and 120 us of CPU each. It was missed:
[measurements-0.1.0.md](measurements-0.1.0.md) has the result. Unless stated, the figures here are saturated runs of 3 s on
idle 32-core AMD EPYC virtual machines, with 1,000 databases of 4 MB. Identical runs differ by 10% and more, so only rows
of one table are comparable, and small differences prove nothing.

## Where the time goes

One profile, on a busy machine with 600 KB databases. The machines have no hardware counters, so that cache misses are
the cause is an inference from the functions that lead.

- **Fronts:** 58% in `send`, 8% in `recv`, 4% in `epoll`, 27% in user code. On loopback, `send` includes the client's
  receive path (35%) and waking it (10%).
- **Stores:** 86% on the worker thread, 8% in checkpoints, 6% on the log thread. Searches of the row map and the result
  cache take 16%, and `memmove`, `memcmp` and mimalloc's free lists 5% each.

## What helped

One cluster with 3 threads per front switched each change at run time, in three rounds, with a polling generator. The
first row has a fourth run, the one directly after the load.

| Changes | Transactions/s | Mean gain |
| --- | --- | --- |
| None | 34,386; 33,248; 39,547; 34,948 | |
| Prefetch hints in storage searches | 35,349; 37,495; 35,988 | 2% |
| A last-in, first-out cache in front of mimalloc | 38,507; 36,436; 34,958 | 3% |
| Both | 38,708; 41,337; 35,266 | 8% |
| Both, and answering each peer before reading the next | 41,291; 40,453; 40,229 | 14% |

Only the last row is clear of the first one's range. At 35,000/s, p99 was 193 ms with no change, 37 and 48 ms with two,
and 32 and 35 ms with all three. Against `baseline`, which also has the LSM engine, saturation rose by a factor of 1.5 to
2.1. That commit had a p99 of 76, 13 and 16 ms at 12,000/s, in runs of 5 s.

## What did not

| Attempt | Result |
| --- | --- |
| 2 threads per store | 36,000 to 42,000/s, as with one: more threads make smaller batches |
| 3 threads per store and 9 front threads | 30,000/s, or 36,000/s pinned in pairs, against 40,000 to 42,000/s |
| One pinned worker per core | 42,500/s, against 39,800 and 42,000/s |
| 3 threads per front | Up to a quarter more at saturation in the first comparison, so it was briefly the default. But at 30,000/s p99 was 33 to 74 ms, against 25 to 43 ms with 2, at 15% more CPU. |
| Short scheduler slices, `SCHED_BATCH`, yielding after each iteration | 37,000 to 41,000/s, against 39,000 to 43,000/s |
| `SCHED_IDLE` for checkpoints | p99 34 to 37 ms at 30,000/s, against 33 to 74 ms; other processes could starve them |
| Keeping the virtual CPUs from halting | 35,100/s, against 35,800/s |
| A batch interval of 800 us, with Reno | 35,700/s, against 39,000 to 43,000/s |
| A batch interval of 150 us and a sync interval of 1 ms | 39,000/s, against 40,700/s |
| Fat LTO | 40,300/s, against 40,700/s, and a longer build |
| Huge pages | mimalloc already requests them |

## Wrong guesses

- We expected wake-ups of idle client cores to be most of the fronts' excess. A generator that never blocks took them
  from about 130 to 92 us per transaction. The rest is spread over the TCP stack.
- We tuned for saturation first. The latency limit binds well below it, where larger batches and free cores matter more.
- Runs of 5 s overstate the rate: 29,000/s met the limit for 5 s, and 23,000/s only just met it for 60 s.

## Open

- At 23,000 to 30,000/s, several runs had a slowest transaction of 0.7 to 1.1 s, also on a quiet host. That is the length
  of an election after a silent failure, but the stores logged no warning. Count elections and time log syncs first.
- In the 10-minute run, the typical p99 of a second rose from about 19 to 25 ms as the databases grew. The kinds of its
  20,621 failures were not recorded; the generator counts a wait of 1 s for a connection as one.
- Every transaction looks up its session's outcome record, a random key that is rarely in the CPU cache. Overlapping the
  misses of the requests in one batch was not tried.

## The cost of the correctness and isolation changes

`wide`, three alternating runs each on an idle machine, `f3f6b10` against `0c27f72`.

| | `f3f6b10` | `0c27f72` |
| --- | --- | --- |
| Saturated, transactions/s | 26,099, 30,693, 28,748 | 26,709, 23,508, 27,322 |
| Saturated, us of CPU time | 286, 236, 248 | 267, 302, 260 |
| 15,000/s, us of CPU time | 398, 360, 397 | 386, 406, 403 |
| 15,000/s, p99 in ms | 28.2, 15.0, 17.7 | 16.9, 17.3, 21.2 |

The median CPU time at saturation rose by 7.7%, and the ranges overlap. One hot database is about 10% slower, for a reason
that we did not find.

## `wide`: `f3f6b10` against `106bc22`

Release builds with their default layouts (one thread per store, and two), on 9 cores of an otherwise idle 32-core AMD EPYC
virtual machine, with a budget of 2 GiB per store. Both ran under the polling generator of `106bc22`, on 7 other cores. The
two alternated three times, each time on a new cluster: load, a saturated preload, saturation, and then the fixed rates.
The new version's longer runs leave it more data at each step. Every reply was checked, the counters were reconciled after
each cluster's last run, and no transaction failed.

`g` is the generator's CPU time per transaction, which follows the host's speed and the batch sizes. Steal is in percent of
one core. **The first pair was disturbed by the host.**

| Version, pair | Run | Transactions/s | p50, p99, slowest in ms | Server us (fronts, stores) | `g` | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| Old, 1 | Preload, 30 s | 23,202 | 53, 510, 3,190 | 280 (114, 165) | 147 | 281 |
| | Saturated, 30 s | 24,590 | 52, 444, 2,450 | 289 (111, 178) | 145 | 232 |
| | 15,000/s, 30 s | 14,926 | 16.9, 285, 1,120 | 390 (152, 237) | 193 | 307 |
| New, 1 | Preload, 60 s | 27,209 | 51, 146, 366 | 239 (109, 129) | 136 | 399 |
| | Saturated, 30 s | 35,062 | 39, 121, 349 | 219 (96, 122) | 135 | 108 |
| | 20,000/s, 60 s | 19,989 | 16.5, 771, 939 | 342 (131, 209) | 177 | 164 |
| | 15,000/s, 60 s | 14,997 | 10.3, 73.5, 196 | 454 (167, 286) | 218 | 80 |
| Old, 2 | Preload, 30 s | 32,423 | 40, 135, 2,410 | 217 (95, 122) | 137 | 1 |
| | Saturated, 30 s | 30,754 | 41, 327, 2,600 | 237 (97, 140) | 139 | 1 |
| | 15,000/s, 30 s | 15,005 | 8.1, 15.7, 46 | 379 (156, 223) | 218 | 1 |
| New, 2 | Preload, 60 s | 44,231 | 33, 72, 160 | 191 (86, 105) | 121 | 1 |
| | Saturated, 30 s | 41,682 | 35, 77, 154 | 204 (88, 116) | 125 | 1 |
| | 15,000/s, 60 s | 14,986 | 8.3, 20.3, 59 | 462 (172, 289) | 220 | 2 |
| | 21,000/s, 60 s | 20,978 | 10.8, 28.8, 102 | 351 (134, 216) | 181 | 1 |
| Old, 3 | Preload, 30 s | 33,813 | 39, 111, 2,210 | 212 (92, 119) | 133 | 1 |
| | Saturated, 30 s | 31,385 | 41, 201, 2,340 | 234 (95, 138) | 137 | 1 |
| | 15,000/s, 30 s | 14,981 | 8.1, 15.6, 47 | 375 (153, 222) | 216 | 1 |
| New, 3 | Preload, 60 s | 44,138 | 33, 72, 166 | 191 (86, 104) | 120 | 1 |
| | Saturated, 30 s | 42,897 | 34, 78, 186 | 199 (85, 113) | 121 | 0 |
| | 15,000/s, 60 s | 15,011 | 8.2, 20.0, 92 | 459 (171, 287) | 217 | 1 |
| | 21,000/s, 60 s | 21,018 | 10.7, 22.7, 68 | 349 (135, 213) | 181 | 1 |

In the two quiet pairs:

- **The goals of 50,000/s at a p99 of 25 ms, and of 145 us, are missed.** The limit held at 15,000/s twice, and at 21,000/s
  once in two runs. The old version was not run above 15,000/s, so no gain within the limit is shown.
- Saturation rose by 36%, and CPU time per transaction there fell by 14%. The old version rejected 9,000 to 14,000 requests
  per saturated run and the new one none, so the slowest transaction fell from over 2 s to under 0.2 s.
- **At 15,000/s the new version is worse:** 22% more CPU time, and a p99 of 20 ms against 15.7.
- The new servers use 6.9 cores at 15,000/s, 7.3 at 21,000/s and 8.5 at saturation. Most of the cost below saturation is
  therefore per loop iteration, not per transaction. We suspect the second store thread, which doubles the links between
  workers, and the pacer, which hardly acts at these rates. Neither was isolated here.
- The fronts' time fell by a tenth at saturation, but so did the generator's, which is the same program in both.
