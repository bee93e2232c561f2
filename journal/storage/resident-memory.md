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

A short purge delay costs page faults at all times ([event-loop.md](../performance/event-loop.md)), and turning huge pages off cost the
main job 4 to 8% of CPU time. So both stay, a thread purges only above the budget, and the default number of read
threads follows the budget. A first version purged at every check while above it, which lowered nothing further.

Alone on the cores, with files evicted and a budget of 256 MiB, the release peaked at 577 to 651 MiB and 19,134
transactions/s, and this version at 308 to 312 MiB and 17,319/s, or 16,697/s with 64 read threads. Those are single runs
of 15 s on a machine with host steal, and the versions differ in much else, so the cost of the purge itself is unknown.

The block cache counts requested bytes, not size classes, which are up to a quarter larger. That was left, because the
engine's shares are never full together.

## Open: expensive tenants exceed the cap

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

## jemalloc

Stores then purged at once, which cost a page fault per transaction. Five alternating runs of each variant, saturated on 3 shared
cores with 6,000 databases, of which two were profiled:

| Variant | Page faults per transaction | Peak of a store, MiB | The allocator and faults in the profile |
| --- | --- | --- | --- |
| mimalloc behind our thread cache, purging at once | 1.0 to 1.5 | 299 to 311 | 5.3%, 6.2% |
| The same, purging after 60 s | 0.02 to 0.11 | 400 to 404 | 4.6%, 4.7% |
| jemalloc, purging on its background thread after 10 s | 0.17 to 0.21 | 265 to 274 | 3.3%, 3.8% |

The rates were 6,400 to 8,600/s for all three, which is the host's noise. So the purge explains little of the fall since 0.1.0. The shares
come from matching symbol names, and miss inlined code.

We took jemalloc for its memory, and deleted our thread cache. Beside six expensive tenants for 360 s on 3 cores, stores with a budget of
2 GiB peaked at 1,481 to 2,064 MiB, without an election or a bystander error. The bystanders' p99 was 31 ms, above the script's limit.

- The background thread can sleep for a whole period before it notices free pages: a sort's 80 MB stayed for 6 s before they began to
  go. So the period is 5 s.
- Full caches reach the budget, so the early purge starts at 9/8 of it. `wide` peaks at 2,050 to 2,097 MiB.
- Turning off huge pages, or the delayed purge, changed neither saturation nor p99 beyond the noise, in one cluster each.
- On a busy host the first touch of a huge page appears to stall a worker for 10 ms. A prefaulted reserve, as in `f13234e`, was not
  ported: an idle host had steps with about a hundred such faults, the generator's included, and no iteration above 5 ms.
