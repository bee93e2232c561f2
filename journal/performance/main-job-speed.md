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
