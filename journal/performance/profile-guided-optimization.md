# Profile-guided optimization, and what else was left of the CPU time

The profiles of fronts and stores are [flat](where-the-time-goes.md), so only a change to all code can gain much. `scripts/build-optimized`
builds releases with a profile. A prototype of it raised the saturation of `wide` by 16, 33 and 26% on an idle machine.

## Method

The machine was busy, and has no hardware counters. So two clusters, each with three stores and one front, ran at the same time on the same
four cores, each saturated by 600 connections on 6,000 databases of 64 KB. Successive intervals of 12 s differ by up to 25%, but
the stores of two equivalent builds by about 2% within one. A cell is the workers' user time per transaction in us, for each interval.

| Pair | Stores | Front | Decision |
| --- | --- | --- | --- |
| 3436c0fc | 112, 109 | 42, 40 | |
| 886717bd, with the fixes since then. Both `quick`, on 10,000 databases. | 115, 110 | 44, 42 | The fixes cost about 2 us on each side. None has a function above 0.5%. |
| `quick` | 96, 105 | 36, 38 | |
| With a profile | **74, 87** | **28, 29** | Taken. This includes the gain of `release` over `quick`. |
| With a profile and thin LTO | 85, 84, 87, 78, 99, 88 | 29, 30, 29, 25, 33, 33 | |
| The same profile and fat LTO | 85, 84, 85, 79, 97, 87 | 28, 30, 31, 26, 33, 35 | Rejected: at most 1%, for over 8 minutes on one core. |
| jemalloc as configured | 81, 82, 92 | 27, 30, 32 | |
| Thread caches of 1,000 objects per size, collected every 16 MiB | 116, 128, 143 | 28, 30, 31 | Rejected. Probably the cached objects displace working sets from a budget of 160 MB. |
| jemalloc as configured | 75, 82, 89 | 27, 30, 30 | |
| Slabs of 32 KiB, and huge pages for its metadata | 76, 79, 89 | 27, 27, 28 | Rejected: no gain on the stores. |

## What a statement costs

14,568 samples of the workers of three stores and one front, `quick` build of 886717bd, in % of all.

| Piece | % |
| --- | --- |
| System calls for sockets | 33 |
| Executing statements | 14.3, of which about 9 read the storage engine |
| In that: planning; finding the decoded definitions | 0.6; 0.4 |
| The front's parsing and validation of commands | 1.9 |
| Decoding messages between nodes | 3.4 |
| Prefetching | 3.6 |
| Across those: the allocator, in which no caller has over 0.25; `memmove`, in which none has over 0.3 | 5.8; 6.3 |

**Wrong guess:** we expected definitions to be decoded and queries to be planned at a high cost per request. Definitions are cached, and both together
take 1%. We found no avoidable piece above 1% outside the storage engine, and changed none.

## Training

The compiler optimizes code that the training has not reached for size. So `scripts/train_profile.py` runs four clusters, for about 110 s in all: small databases with
journals and slow clients, aged ones under memory pressure, a stock driver's statements with TLS and an archive, and moves. None has a benchmark's sizes.

- The launcher kills a node 1 s after `SIGTERM`, and fronts with vanished clients drain for longer. They then wrote no profile, which would have made
  all of the front cold without any error. The training now stops the nodes itself, and fails if one has written nothing.
- The prototype needed a third build for an uninstrumented generator, and so left `hearthdb bench` cold. Its profile now counts a tenth.
- `scripts/benchmark_queries.py` served as the check on untrained queries, against a `quick` build, once each. The first training had no phrase search and no large value.
  A search for an absent phrase in 40 MB then took 76 and 84 ms instead of 30 and 34, and a GridFS download 320 instead of 146. With both in the training, they took 44 and 31 ms
  against 36 and 44, and 137 against 156. **So a loop that the training misses can be 2.5 times slower.** Geospatial queries, collations, validators, backups and failovers are not trained.
- The script takes 47 minutes of CPU time, and took 9 min 43 s on 32 busy cores.
