# Admission at the store

## Problem

[The previous controller](../front/overload.md) ran on each front thread, once per shard, on the larger of the front's and the leader's
queue delay. Each instance had a minimum rate of 100/s, and acted only with 16 requests in flight on its thread. At twice the saturation
it refused 76,095 requests with 2 fronts and 6 shards, and none with 192 shards or with 32 fronts. Thousands of transactions were then open
on the stores, and only the clients' connections bounded them.

## Options

| Option | Verdict |
| --- | --- |
| One limiter per front thread and store thread | The minimum rates still add up with the number of fronts. |
| The store computes a probability that fronts apply | Keeps refusals cheap, but is a new control loop with a delay in it. Not built. |
| The same controller on every event loop, on that loop's own delay | Chosen. A store thread sees all of its load, and responses need no delay field. |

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
**A goodput of 90% is not confirmed on dedicated cores.** With 6,000 connections the stores refused up to one request per commit, but the
generator was then the bottleneck.

In the model of `crates/store/src/admission/tests.rs`, with 400 fronts, 192 shards and twice the capacity, goodput is above 90%, at most
100 ms of work waits, and the queue is empty 1 s after the load ends. That model has no gain from batching beyond a fixed cost per iteration.

## Wrong guesses

- We first used the delay of the latest iteration. A closed loop of 1,000 writers moves as a convoy with empty iterations between, so the
  limiter switched off in each gap, and the model's throughput fell to 92%. The delay in responses had hidden that. A sample now lasts
  until the next iteration that serves a request.
- We then took a sample only if a request had run on arrival. Under a backlog none does, so the rate grew until the whole queue ran at once.
