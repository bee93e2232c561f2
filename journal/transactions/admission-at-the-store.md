# Admission at the store

Built in 624f053 and dedd9ac with a target of 3 ms, reverted in ab1fcfb, and restored with a target of 8 ms.

## Problem

[The controller](../front/overload.md) ran on each front thread, once per shard, on the larger of the front's and the leader's
queue delay. Each instance had a minimum rate of 100/s, and acted only with 16 requests in flight on its thread. At twice the saturation
it refused 76,095 requests with 2 fronts and 6 shards, and none with 192 shards or with 32 fronts. Thousands of transactions were then open
on the stores, and only the clients' connections bounded them.

## Options

| Option | Verdict |
| --- | --- |
| One limiter per front thread and store thread | The minimum rates still add up with the number of fronts. |
| The store computes a probability that fronts apply | Keeps refusals cheap, but is a new control loop with a delay in it. Not built. |
| The same controller on every event loop, on that loop's own delay | Built. A store thread sees all of its load, and responses need no delay field. |

A store exempts the retry after a conflict, which its retry queue already paces. While its delay is above the target it reports elevated
write pressure, so moves and large commits give way 20 target delays before any transaction waits.

**A store's refusal of a single write is not final,** because a duplicate of the request may run. The front therefore repeats it, and would
never shed writes. Remembering refusals at the store would also reject the driver's retry, which has the same `txnNumber`. Instead a write's
first refusal makes the front refuse one new write to that shard, which no store has seen.

## Measurements

Three stores on **one** core, 192 shards, 2 fronts, twice the saturation for 7 s, 2,500 connections, `quick` profile. Other work shared the
host, and saturation itself varied from 5,900 to 9,200/s between these runs.

| Variant | Commits/s | Open on the stores | Waiting at the stores | Messages from fronts per commit |
| --- | --- | --- | --- | --- |
| Limiters at the fronts | 7,656 | 1,653 | 0 | 5.0 |
| No admission control | 8,396; 7,855 | 1,240; 1,416 | 0 | 5.1; 5.4 |
| At the stores, target of 3 ms | 5,249; 4,972 | 486; 168 | 1,884; 2,198 | 6.8; 7.1 |
| At the stores, target of 9 ms | 6,472; 7,874 | 953; 964 | 1,274; 614 | 5.3; 5.5 |

**Short iterations cost throughput.** With a third of a core, an iteration of 3 ms holds 1 ms of work, spread over 64 led shards, so few
requests share a probe or a log entry. A target of 9 ms gives the batches that 3 ms give on a whole core, and recovered most of the loss.
With 6,000 connections the stores refused up to one request per commit, but the
generator was then the bottleneck.

In the model of `crates/store/src/admission/tests.rs`, with 400 fronts, 192 shards and twice the capacity, goodput is above 90%, at most
100 ms of work waits, and the queue is empty 1 s after the load ends. That model has no gain from batching beyond a fixed cost per iteration.

### On dedicated cores

dfcca87 against d72934d: 9 server cores of an AMD EPYC, the default layout, 40,000 databases of 64 KB, release builds with 16 codegen units.
The candidate also has the disk polls and the paced sweep. Each row is one cluster, in the order of execution.
It ran `overload` and `append` of `scripts/benchmark_scenarios.py`, with steps of 6 s
and a burst of 14 s at twice its own saturation. The steady load was 18,000/s.

| Variant | Saturation, two runs | p50/p99 ms at 18,000/s, two runs | Goodput | Recovery | Appends/s | p99 ms beside them |
| --- | --- | --- | --- | --- | --- | --- |
| Fronts, 3 ms | 30,402; 29,002 | 7.1/16.5; 7.0/15.2 | 30,653 | 1 s | 4,159 | 64 |
| Stores, 8 ms | 31,522; 28,901 | 6.8/13.9; 6.9/17.4 | 30,918 | 1 s | 3,351 | 84 |
| Stores, 3 ms (host contended) | 28,963; 27,734 | 6.7/13.4; 7.2/15.7 | 24,817 | 5 s or more | 1,592 | 28 |
| Stores, 8 ms | 31,647; 31,688 | 7.0/16.6; 6.8/13.9 | 31,732 | 1 s | 3,993 | 19 |
| Fronts, 3 ms | 35,610; 35,697 | 5.8/15.7; 6.2/13.9 | 35,109 | 1 s | 5,050 | 30 |
| Stores, 16 ms | 32,216; 31,866 | 7.1/16.6; 6.5/13.3 | 28,826 | 1 s | 3,104 | 63 |

At 8 ms, saturation and goodput lie inside the wide range of the fronts' limiters, about 5% below their mean, and appends are 20% fewer. At
3 ms and at 16 ms, goodput is lower.

### The restored version

One run of each, with `scripts/benchmark_scenarios.py`. On 9 dedicated cores in the default layout, beside 14,700/s:

| Scenario | Result | Bystanders' p99, ms |
| --- | --- | --- |
| Twice the saturation of 29,931/s | Goodput of 98.9%, back in 1 s. Up to 5,426 requests waited, less than `max_burst_wait_ms` allows, and a commit took 1.0 attempts. | |
| `append` | 3,711/s; 2,725/s with a fairness target of 100 us | 180; 33 |
| `read_append` | 2,433/s; 2,541/s | 61; 13 |
| `rmw` | 211/s | 14 |

No writer starved. Beside the appends, one or two seconds of eight had a p99 of 100 to 220 ms, and the others at most 32 ms. We have not found
their cause, so the fairness target stays at 500 us.

The other layouts again had three stores on **one** core, and the generator on one, on a busy machine. Each cell has the commits per second during
the burst, their share of that cluster's saturation, and the most requests that waited for admission.

| Variant | 192 shards | 32 fronts |
| --- | --- | --- |
| Limiters at the fronts | 7,630; 125%; 44 | 7,345; 94%; 60 |
| At the stores, 8 ms | 6,578; 74%; 1,500 | 5,434; 68%; 5,539 |
| At the stores, 24 ms, which is 8 ms of a third of a core | 7,705; 110%; 838 | 7,711; 114%; 0 |

A sole store on a whole core reached 87% and 97% at 8 ms, but no request waited, so those runs did not overload it.

### The delay in CPU time

An iteration above 2.5 ms now counts with its CPU time, which the loop already read. On a busy machine, with 32 fronts and three stores on one
core, that raised the mean goodput of three bursts from 5,552 to 7,253/s; without admission control it was 8,367/s. On an idle machine, each
cell is one cluster's saturation and then its goodput under two to four times that load, in thousands per second. Several clusters ran at
once on separate cores, with 6,000 or 12,000 databases of 16 KB.

| Layout | 8 ms | 16 ms | No admission control |
| --- | --- | --- | --- |
| 9 cores, default | 37.8, 38.5; 41.0, 39.2 | 38.1, 36.3 | 39.0, 34.6 |
| 9 cores, 192 shards | 41.0, 33.4; 36.0, 33.0 | 38.0, 31.6 | 31.8, 31.0 |
| 9 cores, 32 fronts | 19.6, 25.0 | | 19.9, 26.1 |
| Stores on one core, 192 shards | 9.4, 7.6; 11.8, 9.2 | 8.5, 7.1; 10.2, 9.8 | 8.7, 7.9; 10.4, 10.6 |
| Stores on one core, 32 fronts | 9.0, 9.8; 10.0, 9.0 | 9.1, 9.1; 10.4, 10.2 | 8.2, 8.4; 10.5, 9.8 |

The `overload` scenario on 9 cores gave 96% with 192 shards and 114% with 32 fronts. In one run of `append`, the bystanders' p99 was 19 ms
beside 5,632 appends/s, and no second exceeded 28 ms. That build also avoids [page faults](../storage/page-faults.md) on the store's thread,
which may have caused the earlier spikes; we did not separate the two changes.

## Decision

Restored at 8 ms of CPU time, because it limits the load in layouts in which the fronts' limiters did not act. A target of 16 ms is no better.
**With 192 shards, three of five runs miss a goodput of 90%,** at 78 to 81%. Two of them had the stores on one core, where goodput is also 9% below that without
admission control.

| Finding of the first review | Resolution |
| --- | --- |
| A request could run 10 s after the front's last check of its credential. | After 500 ms it no longer runs. It keeps its position, and its front then gets `Admitted`, checks again and resends it. |
| Each repeated refusal of one write made the front refuse another new write. | Only the first does. |
| `currentOp` and `killOp` do not see a waiting request. | Unchanged, and documented. |
| A crash of the store counts as a lost leader for a waiting request, and can make its outcome unknown. | Unchanged. The same holds for a request in the store's socket. |
| After a wait above 250 ms, the session claim's lease has ended. | Unchanged. The claim also preceded the wait at the front. |

Open transactions no longer make a database concurrent, because those of slow clients would give the busiest personal databases the
lower target. That is reasoned, and not measured.

## Wrong guesses

- We first used the delay of the latest iteration. A closed loop of 1,000 writers moves as a convoy with empty iterations between, so the
  limiter switched off in each gap, and the model's throughput fell to 92%. The delay in responses had hidden that. A sample now lasts
  until the next iteration that serves a request.
- We then took a sample only if a request had run on arrival. Under a backlog none does, so the rate grew until the whole queue ran at once.
