# The three hard cases together

Every run of [`scripts/benchmark_limits.py`](../../docs/operations/benchmark.md#the-hard-cases-together), except the two small ones of its test.
Runs 1 to 11 used the quick profile, and 9 cores for the servers and the generators together. Builds and tests shared those cores, and the machine of 32 cores had a load average of 50 to 270.
So the rates and latencies say little, and the offered load was not always reached. The load average of runs 12 and 13 was not recorded.

| Run | Build | Seconds | Tenfold | Result | Store, MiB of 1,280 | Longest pause, ms | Lag growth, s | Recovery, s | Steady arrivals lost in the generator's queue |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | e96593d7 | 60 | | Passed | 669 | 291 | 1 | 28 | 0% |
| 2 | e96593d7 | 90 | `snapshots` | Passed | 743 | 1,470 | 10 | 17 | 78% |
| 3 | e96593d7 | 90 | `queued_moves` | Passed | 744 (catalog: 326) | 491 | 0 | 11 | 3% |
| 4 | e96593d7 | 90 | `streams` | Passed | 768 | 703 | 0 | 14 | 10% |
| 5 | e96593d7 | 90 | `connections` | Passed | 789 | 460 | 0 | 16 | 0.4% |
| 6 | With the gauge of allocations | 90 | `stores`, with a budget of 384 MiB and smaller logs | Passed | 226 of 480 | 812 | 0 | 10 | 5% |
| 7 | The same | 600 | | Passed | 1,010 | 1,880 | 0 | 0 | 0.1% |
| 8 | With the fixes below | 600 | | Passed | 899 | 1,320 | 1 | 0 | 3% |
| 9 | The same | 600 | | Passed | 853 | 1,410 | 0 | 0 | 4% |
| 10 | The same | 600 | | Passed | 828 | 2,550 | 2 | 0 | 19% |
| 11 | The same | 600 | `snapshots` | **Failed** | 667 | No report | 0 | 0 | Nearly all, by the streams' events |
| 12 | 2a496928 | 600 | | Passed | 955 | 2,010 | 0 | 0 | 562 transactions |
| 13 | The same | 600 | `snapshots` | Passed | 1,113 | 1,920 | 1 | 0 | 4,681 transactions |

## Findings

- **Run 7** showed that [huge pages refill returned memory](../bugs/huge-pages-refill-purged-memory.md). The fixes of runs 8 to 11 are that one, [the small budget](../bugs/k30-store-exceeds-small-budget.md) and [the index that never fits](../bugs/k29-index-that-never-fits.md).
- **Run 11.** The main generator ended with a timeout while connecting to a front. Its steady load had almost stopped early in the run: the streams had 1,412 events instead of about 700,000.
  The other generator and all background clients were served throughout, and `verify` passed. The likely cause, by reading, is the generator: each slow client that waits for one of the 400 databases draws 256 times per
  millisecond, so a backlog takes its threads. That was not confirmed or fixed. The run shows nothing about 10 minutes of that dimension's slow transactions.
- **The `rmw` journal** fell to 10 to 39 commits/s in runs 8 to 10, and 7, 67 and 101 of its transactions were unfinished 20 s after their round. In run 10 another 32 got error 133. Its writers take turns, so each round trip's delay
  counts 150 times. Whether an idle machine has such failures is unknown. They are not among the limits.
- **Recovery** took 10 to 28 s after the short runs. In run 5, where we looked, `status --check` failed until the restarted store led its shards again. Open snapshots delay that transfer by about 65 s, by design.
- **Gauges.** In run 7, the gauges of caches, working sets, unwritten changes and snapshots' rows came to about three quarters of the allocated bytes or more. The log's cache has no gauge. `old_version_bytes` also counts values that lie in storage.

## Design

- The cap is a kill at the kernel's high-water mark, polled every 20 ms. A control group needs privileges, and would also count the page cache.
- 1,000 moves a minute are a fifth of a region's share in the requirements, whose 5,000 would write about 750 MB/s to one disk.
- A front has no budget, so it gets the stores' limit.
