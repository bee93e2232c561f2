# Admission at the store

**Reverted.** Commits 624f053 and dedd9ac built it, and d1e3083 has its manual. No target matched the goodput of the fronts' limiters, so
those remain, and so does the problem below.

## Problem

[The controller](../front/overload.md) runs on each front thread, once per shard, on the larger of the front's and the leader's
queue delay. Each instance has a minimum rate of 100/s, and acts only with 16 requests in flight on its thread. At twice the saturation
it refused 76,095 requests with 2 fronts and 6 shards, and none with 192 shards or with 32 fronts. Thousands of transactions were then open
on the stores, and only the clients' connections bounded them.

## Options

| Option | Verdict |
| --- | --- |
| One limiter per front thread and store thread | The minimum rates still add up with the number of fronts. |
| The store computes a probability that fronts apply | Keeps refusals cheap, but is a new control loop with a delay in it. Not built. |
| The same controller on every event loop, on that loop's own delay | Built. A store thread sees all of its load, and responses need no delay field. |

A store exempts the retry after a conflict, which its retry queue already paces. While its delay is above the target it reports elevated
write pressure, so moves and large commits give way 60 ms before any transaction waits.

**A store's refusal of a single write is not final,** because a duplicate of the request may run. The front therefore repeats it, and would
never shed writes. Remembering refusals at the store would also reject the driver's retry, which has the same `txnNumber`. Instead each
refusal makes the front refuse one new write to that shard, which no store has seen.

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

## Decision

At 8 ms, saturation and goodput lie inside the wide range of the fronts' limiters, about 5% below their mean, and appends are 20% fewer. At
3 ms and at 16 ms, goodput is lower. Two runs cannot show that 8 ms is free, and none showed a gain. The layouts that it was built for,
192 shards and 32 fronts, were not measured on dedicated cores. A second attempt should start there, at 8 ms, and also address these:

- A request can wait for up to 10 s after the front's last check of its credential, and `currentOp` and `killOp` do not see it.
- The front counts a waiting request as delivered, so a crash of the store makes its outcome unknown, and is evidence for quarantine.
- After a wait above 250 ms, the session claim's lease has ended, so the commit costs another round of messages during the overload.
- Each repeated refusal of one write makes the front refuse another new write.

## Wrong guesses

- We first used the delay of the latest iteration. A closed loop of 1,000 writers moves as a convoy with empty iterations between, so the
  limiter switched off in each gap, and the model's throughput fell to 92%. The delay in responses had hidden that. A sample now lasts
  until the next iteration that serves a request.
- We then took a sample only if a request had run on arrival. Under a backlog none does, so the rate grew until the whole queue ran at once.
