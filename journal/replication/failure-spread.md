# Spreading a failure over many stores

## Problem

48 stores with 3,072 shards formed 16 disjoint replica sets, because ties went by the stores' order. Successors were ranked by
the shard's index modulo 2, which is equal for the shards of one worker. All 64 leaders of a killed store went to one survivor,
and two stores sent its rebuild. So a region of any size needed 50% headroom.

The goal: no survivor takes more than twice its even share, or one more than that share. With three zones only two thirds of the
stores can be peers, so that usually means a perfect division.

## Options

| Option | Result |
| --- | --- |
| Rank successors by a hash | Rejected by calculation: 16 leaders on 8 peers rarely give 2 each. It remains the order without a map. |
| Each leader names its successors | Not built: a worker does not see the shards of the store's other workers. |
| **Placement orders each target, by augmenting paths** | Chosen. Followers already have the map, so no message changes. |
| Shared shards as a tie-break for new shards | Not built: the last choices of each pass are forced. It is used for single copies. |
| **Build disjoint sets, and then exchange followers at random while the squared counts do not rise** | Chosen. It keeps the exact counts and zones. |

## What failed

- With spread replicas, moving one leader at a time got stuck: after a failure, a store kept 13 to 16 of its 16 leaders.
  Leaders now move along paths too. That gave 16, but other shards than before, and a successor then had 3 instead of 2. So the
  founding leaders, which the order of the voters records, return whenever they are as even.
- The search permuted the other followers, so five replicas never converged. Only the successor is written back.
- Successors were first chosen after a shard had formed. A store that was killed a second after the start gave 4, 3 and 1.

## Measurements

Real processes with three replicas and no load, on 4 shared cores; one run each.

| Stores, threads, shards | | Replica sets | Leaders per successor | Leaders of the killed store's shards, which send its rebuild | Idle CPU per store, median |
| --- | --- | --- | --- | --- | --- |
| 12, 1, 192; three kills | Before | 4 | 13 and 3; 16; 12 and 4 | 2 | 1.0% |
| | After | 64 | 2 each, every time | 8 | 1.6% |
| 24, 8, 1,536 | Before | 14 | 32, 24 and 8 | 4 | 3.4% |
| | After | 498 | 3 to 7; the plan is 4 | 16 | 8.2% |
| 24, 8, 384; two kills | After | 301 | 1 each, except one with 2 | 16 | 4.4% |

We did not find out why the elections on 24 stores deviate from the plan; the cores were saturated, and a turn lasts 40 ms.
The cost is in messages: a worker with more peers has smaller batches. Few peers per worker and many per store would avoid that,
but would put a failed worker's load on fewer threads. In the planner's model, a region that grows from 3 to 12 stores one at a
time ends with up to 4 of 16 leaders on one successor, because no replica moved only to spread them.

## Regions that have grown

Placement now exchanges two followers of one zone when that takes a successor back below the limit, one exchange at a time. Accepting
every exchange that lowers the squared counts did not end within 1,000 rounds on 100 stores, so it must lower the excess itself,
and regions of over 64 stores are left alone. Of 105 modelled layouts from 4 to 24 stores, three keep a successor with 2 leaders where
1 is possible by the counts. Many more cannot meet the goal at all: 7 leaders on 9 stores in three zones have 6 peers, and a limit of 1.9.
A real region that grew from 3 to 12 stores with 192 shards gave 1, 3 and six times 2, against a limit of 2.9. We suspected the plan or the elections,
but it was the time of the reading. In five kills, after the exchanges had ended, each of 8 successors led 2 after 3 s. From 4 s on placement moved
leaders among the survivors, which gave 1 to 3 and the same maximum of 18 per store. The exchanges ended 1 s and 36 s after the last store had joined.

## Idle CPU

With 16 stores of 8 threads and 1,024 shards, an idle store used 13% of a core under the profiler: 1,000 iterations and 790 sent messages a second,
each in a write of its own. The kernel had 54% of the samples, and no function of the store over 4%. So only fewer messages would help: heartbeats per
pair of nodes, or slower ones for idle groups. Both change how a failure is detected, and neither is built.

## The map

48 stores of 8 threads with 3,072 shards did not start. We blamed the 384 heartbeats that each fetched the whole map, and made one
worker per node fetch it. That was not enough. A heartbeat that is 200 ms old makes its router search for the leader and ask
up to five stores for the map, every 100 ms, and each of them sends all of it. Now one worker searches, with backoff, and
only worker 0 asks peers. That layout still does not converge within 80 s on 4 cores, which its idle heartbeats alone would fill.
On 32 busy cores it has 3,072 healthy shards after 9.5 s.
