# Placement: declared targets, carried out by each shard's leader

## Problem

A region must replace dead stores, spread replicas over zones and use new stores, without the catalog and without
becoming a dependency of transactions.

## Decisions

The alternatives named here were rejected by reasoning, not built.

- **Targets instead of commands.** The placement shard stores only the desired voters and leader of each shard. Leaders
  fetch that with their heartbeats and take one Raft step at a time: add, promote, and only then remove. A queue of
  commands would need its own retries, timeouts and recovery after failover.
- **Every store serves the map**, from a cached file. A new front finds data shards while placement has no leader.
- **Counts per generation instead of load.** Balancing plain counts would give a new store only the empty shards that were
  added for it. Balancing size or request rate moves replicas on noise. Shards that were added together carry similar
  loads, so each such generation is balanced separately. A single hot shard is not compensated.
- **Founding by probes.** A founder creates the first group only when every configured node answers that it knows no
  term. Later shards name the disks that may create them. A wiped node therefore founds nothing.
- **A damaged replica asks before it discards.** Discarding at once would turn one flipped bit on each of three replicas
  into the loss of the shard. The leader grants one rebuild at a time, while the others form a majority.
- **The quorum override is a start flag**, not a command: when it is needed, fronts may be unable to authenticate anyone.

## 100 stores and 2,500 shards

`hearthdb cluster start --regions us-east --stores 100 --set placement.min_shard_count=2500 --set
placement.dead_store_timeout_ms=10000`: five replicas, three zones, the image engine, nearly empty shards, on one busy
32-core machine. After the idle measurement, the 34 stores of one zone were killed under eight checked writers, none of
which saw an error. CPU is the share of one core over 10 s. The highest value stands apart from all others and fell with
a change to the placement service, so it is taken to be the placement leader's.

| Run | Load average | Start | Idle CPU, median / highest | Repair of 4,300 replicas, timeout included | Idle CPU afterwards |
| --- | --- | --- | --- | --- | --- |
| 1 | 40 | 1.9 s | 0.7% / 4.8% | 35 s | 3.5% / 7.0% |
| 2 | 36 | 3.2 s | 0.7% / 4.6% | 40 s | 4.0% / 7.5% |
| 3, idle rounds spaced | 109 | 35 s | 0.6% / 3.2% | 42 s | 3.2% / 5.2% |

Each survivor ended with 189 or 190 replicas and 37 or 38 leaders. The slow start of run 3 was not investigated.

The first guess for the rise after the repair, reconnection to dead stores, was wrong: there were no attempts. A store
then sends about 500 messages a second, which matches one Raft heartbeat per 150 ms to nearly every other store, and the
profile is dominated by wake-ups. Repair evidently scatters the replica sets. Limiting the peers per store would be the
next step; until then the busiest store misses the 5% goal after a zone loss.

## Leader transfers under load

Three one-thread stores, 1,000 databases of 256 KB, the image engine, on a shared machine, one run per row. Each run kills
and restarts a store, isolates and heals another, and restarts the third gracefully.

| Version | Rate | Observation |
| --- | --- | --- |
| Drain timeout and delay both double, from 15 ms and 1.5 s | 20,000/s, overloaded | A healed store still lacked its data leaders more than 10 s later. Overload lengthens transactions, so balancing was slowest when most needed. |
| Attempts of 15, 60 and 240 ms within 3 s | 20,000/s, overloaded | Leaders returned in 5 s. During the isolation, elections left the survivors 6 and 2 leaders. |
| Leaders also balanced while a store is down | 15,000/s | 4 and 4. The returning store's first leader raised p99 to 483 ms. |
| A store refuses leadership until all its replicas have caught up | 15,000/s | p99 at most 55 ms during that return, and 61 ms in any second with a transfer. Transfers took 2 to 34 ms. The kill paused transactions for at most 0.11 s, the isolation for 0.82 s. None failed. |

## Bugs that the simulator found

| Bug | Fix | Test |
| --- | --- | --- |
| With no readable copy of its identity file, a store never started again. | Rewrite it. Only a readable mismatch is refused. | `data_directory.rs` |
| A store joined, all stores crashed before caching the new map, and the new store won the placement election. No router knew its name, so nobody could fetch the map. | While placement is unreachable, a store routes to any peer that sends it Raft messages, and always to itself. | `routing/tests/router.rs` |
| A damaged leader waited for a recovered successor, while the others needed its snapshot to recover. | Replication resigns when a snapshot that the quorum needs keeps failing. | In `replication` |
