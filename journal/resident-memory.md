# Resident memory

The first four sections concern mimalloc, which [the last](#the-current-design) replaces.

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

## Expensive tenants exceeded the cap

`scripts/benchmark_isolation.py` at `0c27f72`, with a budget of 2 GiB and a cap of 3,072 MiB. Single runs, all but the first
on a disturbed machine. The gauges summed to 1.0 to 1.5 GiB in most samples, while 1.8 to 2.5 GiB were resident.

| Variant | Seconds | Peaks of the stores, MiB | Result |
| --- | --- | --- | --- |
| Default | 600 | 3,081, 2,301, 3,076 | Two stores killed |
| Default | 300 | 3,073, 3,103, 2,749 | Two stores killed, the first after about 180 s |
| The purge threshold at most 128 MiB above the budget | 600 | 3,099, 2,160, 3,075 | Two stores killed within 300 s |
| `MIMALLOC_PURGE_DELAY=100` | 600 | 3,081, 3,088, 2,685 | Two stores killed within 450 s |
| `MIMALLOC_PURGE_DELAY=0` | 300 | 2,207, 2,315, 2,438 | Passed: p99 20.1 ms, no error, no election |

So the excess appears to be freed memory that neither a short delay nor the purge thread's `mi_collect` releases.
We suspected that thread's rising
threshold, which the third row refutes; that change was dropped. The next suspect is pages that belong to other threads'
heaps. Changing the delay at run time is not an option, because `mi_option_set` is not thread safe.

## The current design

A counting allocator showed two separate faults. These are runs of 300 s of `benchmark_isolation.py`, one per variant,
each on its own 8-core virtual machine. Mean and peak of the three stores, in MiB:

| Variant | Mean live | Mean resident | Peak live | Peak resident |
| --- | --- | --- | --- | --- |
| mimalloc, as before | 784 to 931 | 1,667 to 1,905 | 2,015 | 3,076, killed |
| mimalloc, `MIMALLOC_PURGE_DELAY=0` | 850 to 964 | 1,223 to 1,371 | 1,867 | 1,952 |
| jemalloc | 790 to 986 | 1,178 to 1,454 | 1,663 | 2,052 |
| jemalloc, huge pages | 794 to 894 | 1,281 to 1,481 | 1,718 | 2,066 |
| The same with two arenas | 910 to 967 | 1,257 to 1,398 | **2,764** | 2,901 |

**mimalloc held about 900 MiB beyond the live bytes, and jemalloc 350 to 600.** `mi_collect` visits only the calling
thread's pages and the arenas' free slices, and that thread owned nothing. We guessed that mimalloc purges only whole huge
pages, but its source does that only with `allow_thp=2`. We did not find which pages it kept, since its periodic walk of a
worker's heap was reason enough to leave it. snmalloc needs a C++ compiler and was not tried. jemalloc needs `make`.

**Live memory itself reached 2.7 GiB**, which the gauges did not show. A sampled heap profile at such peaks found 1,972 MiB
of `$group` results in cursors, and 910 MiB of replies. Both were charged by length, but a buffer that is exactly full
doubles for its last byte. And the totals add up: the engine may hold 15/16 of the budget, and cursors, statements and
replies 0.7 more.

| Change | Its own effect |
| --- | --- |
| jemalloc, without our thread cache | The allocator's share of the stores' profile on `wide` fell from 10.3% to 5.8%, and their peak from 1,486 to 1,550 MiB to 1,311 to 1,374. Saturation was 16,360 and 16,910/s, which is noise. One disturbed run each. |
| Only the `memory` thread purges, and keeps a resident reserve | Not measured alone. The first touch of a huge page takes 6 to 10 ms on these machines, which stalled a worker for every 2 MiB of growth. |
| The caches shrink while the allocator reports more than the budget | With the row above and a purge at 125% of the budget: five runs of 600 s peaked at 2,712 to 2,989 MiB. |
| Byte buffers above 1 MiB in one arena without huge pages; purges at 110%, and at 120% for workers' arenas | Five runs peaked at 2,506 to 2,909 MiB. Beside large documents, iterations above 5 ms on a front thread fell from 108 to 162 in 20 s to 11 to 29 in 25 s. |
| Buffers are trimmed to 9/8 of their length | Five runs of 480 s peaked at 2,580 to 2,721 MiB, without an election or a bystander error. |

Wrong turns:

- Those thresholds were tuned on the expensive tenants alone. On the main job the caches fill the budget, so the process
  was always above 110%: purges and the refilling of reserves took 8 to 11% of the stores' CPU time on `cold`, and up to 10% on
  `wide`. Now only the buffers are purged that early. The rest is purged above 120% plus 128 MiB, at most once in 20 s below
  128%. That alone still left the `memory` thread at 0.36 to 0.51 cores.
- The reason was the first reserve: a block that the thread allocated, touched and freed. Slabs could use it only with
  `lg_extent_max_active_fit:64`, which also let them split the holes of the engine's chunks of 1 MiB. With a budget of
  477 MiB, free pages grew to 176 MiB and were purged after 41 s; with the default option they stayed below 101 MiB. The
  reserve is now up to eight prefaulted chunks of 4 MiB, which an extent hook hands out. In one run of 80 s the resident
  memory settled at 619 MiB, and the thread at under 1% of a core.
- A front that purged above 256 MiB faulted every large buffer in again. It now keeps as much as its request and reply
  totals allow.
- Pages in use would be the wrong signal for the caches: evictions from fragmented slabs free few pages, so the caches
  would shrink to nothing. The signal is the allocated bytes.

With the final design, `wide` peaks at 2,534 to 2,579 MiB, and the `memory` thread takes 0.06 cores. Three runs of 540 s with
expensive tenants peaked at 2,682 to 2,714 MiB without an election; the first reserve had 2,858 to 2,888 under the same
thresholds. With only 6 server cores, bystanders had a p99 of 27 and 33 ms in two of them. In the third, with only cursors,
documents and commits, 8% of their arrivals timed out in the generator, probably because the host took 15% of the CPU time.

Open: a worker still faults when it outgrows the reserve within 50 ms, in its arena's first 11 MiB, and in ranges that
were purged.

## The default budget

A store takes a third of its cgroup's limit or of the physical memory. Half, as MongoDB takes, would leave a quarter for
the page cache at the worst peak above, and two stores on one machine could exceed it. This was not measured.
