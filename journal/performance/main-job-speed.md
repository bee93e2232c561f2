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

## The rate within the limit

Full `wide` on 9 cores, with the Node.js handshake and default settings, in steps of 15 s. Each pair of commits alternated on one machine.
The steps were 8,000 and 11,000 for ff97ac6, and otherwise 17,000, 21,000, 25,000 and 29,000.

| Commit | Within 25 ms | Saturated | p99 at 21,000/s, ms | At 25,000/s |
| --- | --- | --- | --- | --- |
| ff97ac6 | 8,000; 8,000; 11,000 | 14,965, on a disturbed host; 18,603; 19,624 | | |
| 0b6371f, with working sets, summaries and polling | 17,000; 17,000; 21,000 | 29,942; 34,408; 38,616 | 57; 32; 22 | 647; 87; 52 |
| e102117, on a second machine | 17,000; 21,000; 17,000 | 36,337; 37,970; 37,797 | 38; 21; 31 | 68; 33; 62 |
| 06e7387, with prefaulting, excerpts and pinning | 21,000; 17,000; 21,000 | 39,021; 36,824; 38,985 | 20; 26; 17 | 51; 37; 31 |

The last pair's ranges overlap, so it shows no gain. We expected the removal of the longest stalls to flatten the tail, and it did not: the
[checkpoints](../storage/checkpoint-cost.md) compete for the CPUs that seven workers leave.

The steps of 06e7387, whose release build had 16 codegen units. No transaction failed, and a saturated one took 200 to 210 us of CPU time.

| Rate | p50, ms | p99, ms |
| --- | --- | --- |
| 17,000 | 5.6; 5.8; 5.1 | 12.8; 13.7; 10.7 |
| 21,000 | 6.5; 6.5; 6.2 | 19.6; 25.8; 16.5 |
| 25,000 | 8.9; 7.1; 7.0 | 51; 37; 31 |
| 29,000, two runs | 7.9; 7.9 | 51; 66 |

In steps of 10 s, that code held 25,000/s on `warm` twice, and no step on a disturbed host. It saturated at 38,036, 35,050 and 27,847. On `cold` it held 10,000, which was
the highest step, and 8,000 twice on a disturbed host, and saturated at 21,280, 16,897 and 16,154. One run of `warm` at the earlier commit bf5c264 saturated at 39,439. In steps
of 6 to 8 s it had a p50 of 3.9 ms and a p99 of 8.2 ms at 8,000/s, and a p99 of 25 to 31 ms at 31,500/s.

## Earlier releases

With the Node.js handshake. The two systems of a shape alternated on one idle machine, three times each, in steps of 25 s for `wide` and 20 s for `warm`.

| Shape | System | Within 25 ms | Next step, missed | Saturated | CPU time each | p50 at 8,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| `wide` | abacb91 | 8,000 three times | 11,000 | 15,638; 15,889; 16,797 | 395 to 413 us | 11.4 ms |
| `wide` | 0.1.0 | 14,000; 11,000; 11,000 | 17,000; 14,000; 14,000 | 23,316; 24,663; 25,725 | 256 to 293 us | 5.1 to 5.3 ms |
| `warm` | abacb91 | 10,000 three times | 12,000 | 23,559; 23,773; 23,837 | 300 to 308 us | 10.8 to 11.0 ms |
| `warm` | PostgreSQL 18.6 | 9,000; 8,000; 9,000 | None above 9,000 was run | 10,196; 10,518; 10,824 | 689 to 743 us | 4.6 to 4.9 ms |

On another machine PostgreSQL held 8,000, 6,000 and 6,000 on `warm`, and saturated at 8,528 to 10,730. In a single run of `wide` it saturated at 9,139, and missed the limit at 8,000.
abacb91 is slower than 0.1.0. Its session checks and the page
faults of returning freed memory at once explain only a part of that.

### Without the session checks

These figures overstate what a stock driver gets. A front checks that the transactions of most drivers are not split over two fronts. In abacb91 that took two round trips,
and one for a retryable write. `hearthdb bench` was exempt up to abacb91, and 0.1.0 had no such checks. Each figure is from three runs of `scripts/benchmark_main_job.py`, of
25 to 40 s. Commit 2b7f2a0, shortly before abacb91, ran on a shared host, and 0.1.0 on quiet ones.

| Shape | Version | Within 25 ms | Saturated | CPU time each |
| --- | --- | --- | --- | --- |
| `wide` | 2b7f2a0 | 15,000 had a p99 of 22, 27 and 30 ms | 21,500 to 24,100 | 289 to 325 us; 415 to 429 us at 15,000 |
| `wide` | 0.1.0 | 15,000 | 31,700 to 35,900 | 208 us |
| `cold`, with a budget of 2 GiB | 0.1.0 | 6,000 | 17,200 to 19,600 | 441 us |
| `warm` | 0.1.0 | 24,000 | 43,000 | 170 us |

On a busy machine, 0.1.0 held only 9,000/s on `wide`. With a tenth of the data as its budget, it saturated `cold` at 7,400 to 16,400 on a busy host.

Before the change to jemalloc, one run of `scripts/benchmark_isolation.py` on 4 cores and tmpfs took stores with a budget of 2 GiB to 2,529 MiB. The bystanders' p99 was 30 ms.
At 6d89d5c, six tenants that all wrote large documents gave a p99 of 37 to 45 ms.

## Release 0.4.0

Commits 81ec90cf and 88564083, both plain release builds, on 9 cores of one idle machine, with the Node.js handshake. The host was quiet: the virtual CPUs waited for it at
most 3.7 s in a phase of 660 s. No transaction failed, and every run reconciled its counters. Each shape was loaded once per build. A cell with a rate has
p50 and p99 in ms. Runs of 8 s chose the first rate of the runs of 60 s, and a miss lowered it by a step.

### `wide`

The builds alternated, 81ec90cf first, and each cluster stopped while the other ran. Saturation is 15 s, after 45 s of it in round 1 and 15 s in the others.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 81ec90cf saturated | 32,622/s, 239 us | 25,303/s, 300 us | 23,569/s, 332 us |
| 88564083 saturated | 40,908/s, 204 us | 28,377/s, 273 us | 24,957/s, 304 us |
| 81ec90cf for 8 s | 21,000: 6.9, 18.4; 25,000: 12.4, 65.3; 23,000: 8.4, 33.8 | | |
| 81ec90cf for 60 s | **21,000**: 7.3, 18.7 | 21,000: 8.3, 29.7; **19,000**: 6.7, 20.8 | 19,000: 7.5, 29.0; **17,000**: 6.6, 24.2 |
| 88564083 for 15 s | 21,000: 6.0, 20.2 | 19,000: 6.7, 33.4 | 17,000: 7.8, 27.0 |
| 81ec90cf at 8,000/s for 10 s | 4.2, 8.9 | 4.0, 8.4 | 4.4, 10.2 |

**The release saturated lower in every round, by 20%, 11% and 6%, so we suspected a regression.** [A second series](#no-regression-on-equal-data) did not show one.
Only round 1 compares equal data,
since the release ran more transactions afterwards, and single runs of one binary differ by 10% and more. At equal rates its p99 was lower in every round.
Steady eviction, the decay of the working sets' use counts and write spacing changed between the commits.

**Both builds became slower from round to round,** by 28% and 39% in all. A transaction adds about 570 bytes, so the release's 10 million doubled the data. Growth is the likely
cause: `warm` and `cold` fell by 25% and 31% without a restart. We did not profile it. Runs that each load new data do not show this.

### No regression on equal data

On another quiet machine, each run loaded `wide` anew, and measured 20 s of saturation after 15 s of it. The three variants took turns. 81ec90cf had two temporary switches.
Rates are from the fronts' commit counters. Replies were checked, but the counters were not reconciled.

| Variant | Transactions/s | Fronts, us each | Stores, us each |
| --- | --- | --- | --- |
| 88564083 | 32,058; 31,474; 32,003 | 120; 125; 123 | 130; 118; 116 |
| 81ec90cf | 32,772; 33,770; 33,880 | 120; 116; 116 | 114; 109; 110 |
| The same without steady eviction | 33,862; 30,670; 32,338 | 116; 128; 121 | 109; 119; 114 |

Write spacing was switched under load in the six runs of 81ec90cf: 24 intervals of 1.2 s had a mean of 33,100/s with it, and 24 had 32,700/s without. It held output in
at most 4 iterations a second on average. The 40,908/s of 88564083 above is unexplained.

### `warm` and `cold`

In order. The first saturation of a shape is 15 s after 45 s of it. PostgreSQL ran first, on the same machine, with 96 connections and 10 s of saturation before its runs.

| Shape | Runs |
| --- | --- |
| `warm`, saturated | 36,047/s, 217 us |
| 8 s each | 25,000: 7.7, 23.6; 30,000: 6.7, 16.8; 35,000: 8.7, 29.3; 32,500: 8.1, 27.8 |
| 60 s each | 30,000: 7.8, 25.5; 27,500: 8.5, 37.9; 25,000: 7.7, 25.5; 22,500: 7.4, 35.2; **20,000**: 7.4, 23.6; 20,000: 9.2, 31.9; **17,500**: 7.5, 19.0 |
| 8,000/s for 10 s, between those | 4.1, 11.9; 4.0, 8.4; 4.6, 9.6 |
| Saturated for 10 s, after about 14 million transactions | 26,996/s, 279 us; 27,007/s, 283 us |
| PostgreSQL 18.6 on `warm`, saturated for 10 s | 9,803/s, 799 us |
| 8,000/s for 10 s | 5.4, 13.4; 5.4, 17.5; 4.9, 11.3 |
| `cold`, saturated | 20,315/s, 367 us |
| 8 s each | 10,000: 6.7, 24.6; 14,000: 626, 731; 12,000: 11.8, 63.1 |
| 60 s each | **10,000**: 6.6, 21.4; **10,000**: 6.6, 21.5 |
| Saturated for 10 s | 14,383/s, 507 us; 13,961/s, 508 us |

The search started too high on `warm`: 30,000/s had a p99 of 16.8 ms for 8 s, and each miss then grew the data before the next rate. New data may hold more than 20,000/s.
No third passing run of `warm` and `cold` was made, and no run of 10 minutes.

### Change streams and search

One run each of 81ec90cf on that machine. `scripts/benchmark_streams.py watchers` had a p50 of 1.3 ms, a p99 of 2.6 ms and a maximum of 6.6 ms for 4,558 events on 10,000 streams.
`scripts/benchmark_queries.py --groups search` gave these medians:

| Search, ms | 4 MB | 40 MB |
| --- | --- | --- |
| Best 20 for a rare word | 0.6 | 1.0 |
| A common word | 0.7 | 0.9 |
| Two common words | 1.2 | 5.0 |
| Three common words | 1.5 | 7.2 |
| A common word without another | 0.8 | 3.3 |
| A phrase | 1.4 | 6.3 |
| An absent phrase with a rare word | 2.6 | 27 |
| An absent phrase of common words | 3.7 | 26 |
| Count of a common word | 1.3 | 4.8 |
| Newest 20 with a common word | 1.2 | 4.4 |
| The same without an index on the time | 2.2 | 15 |
