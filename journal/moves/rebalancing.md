# Rebalancing databases between shards

## Problem

Growth balanced only the counts of replicas. After 3 stores had become 12, six stores led all shards with data, and the busiest
had 2.4 times its share of the requests. A hot shard stayed hot, the smallest disk filled first, and a region kept the threads of
its first start. After a seventh store had joined, 100 of 100 new databases went to 2 of 14 shards.

## Options

The rejected ones were not built for this decision.

| Option | Why not, or why |
| --- | --- |
| Split a shard's Raft group | A new protocol, in the layer where mistakes lose data. |
| Move replicas and leaders by load | A shard is too coarse: a store leads two per thread. |
| An operator's command that equalizes counts | The [unreleased speed work](../performance/unreleased-speed-work.md) had it. It lists all databases twice, and knows neither sizes nor load. |
| The catalog decides | One thread for all regions, without their reports. |
| **Placement decides, the source shards name candidates, and the catalog runs ordinary moves** | Placement already has each shard's size and rate. Nothing new is stored. |

## Decisions

- **One cost for bytes and requests,** the sum of their squared deviations, which every move must lower. Two separate rules would
  undo each other wherever stores lead different numbers of shards.
- **Requests are compared by leader thread,** because a move between two shards of one thread relieves nothing.
- **Live compressed bytes.** The size on disk includes dead tables, so it does not fall when a database leaves. Live bytes still lag
  by a checkpoint, so the rounds use estimates until 60 s after the last move.
- **Requests are counted per database only during a sample** of 3 s. Otherwise the request path has one more branch. A database's first
  start in a sample is attributed to all databases by size: where each is used once a minute, it predicts nothing.
- **Such a move aborts nothing.** A client's move may end an export's cursor or an object mapper's transaction; a move that
  nobody asked for may not. It fails instead, and the database is skipped for a minute.

## What failed

- **The most used databases first.** In the model of a growth, they filled the new threads' share of requests. The unused ones then
  had nowhere to go, and 18 of 24 shards stayed over 15% from even. A source now takes from both ends, by which deviation is larger.
- **No unused database onto a thread with too many requests,** meant to prevent oscillation. A hot shard could then not exchange hot
  databases for cold ones, and stopped halfway.
- **Ten minutes between two moves of a database.** A growth moves three quarters of them, so the next round found 4 candidates. The
  first real run ended with requests 22% from even. It is one minute now, and the check of each round's effect prevents oscillation.
- **Equal shards did not give equal stores.** The placement and directory shards counted as replicas, so bytes stayed 17% from even.

## Measurements

[Performance](../../docs/operations/performance.md#growth-and-failures-of-a-region) has the runs with real processes. Another growth
ran beside a test suite and a compiler on the same 4 cores. It was even after 182 s, and 140 of its 450,000 transactions waited over 1 s for one of
the generator's connections and were not sent. In 120 seeds of the simulator,
405 databases were rebalanced, and no promise was broken.

Three stores with 20,000 databases of 64 KB, at 2,500 transactions/s with a Zipf exponent of 0.8, stayed within 3% of even for 130 s and moved nothing.
No function of placement had more than 3 of 154,000 samples.

## What a default move must not risk

The first version treated these moves like a client's. But a client chooses its move's risks, and both shards of this one fail together.

| Exposure | Options | Choice |
| --- | --- | --- |
| A quorum override lost a whole database whose move overlapped the survivor's isolation. | Delay the source's deletion until all replicas of the target have the copy: the catalog's task would block drops for as long as one is down. Delay the seal's confirmation: a failed replica pauses one database's writes. | The second, for at most 250 ms, and without another attempt. |
| A survivor on an old disk deleted its copy at the source, and had none at the target. | Leave it, because old disks are outside the guarantees. Offer the copy to the home first. | The second, which reuses the return of a lost move. Only for a copy that is one move behind: with any older one, the simulator silently lost the commits of a stay in another region. |
| A catalog that had lost commits confirmed a source as the home while the target was silent. | Wait for every shard of the region: a placement shard without a survivor would block all databases forever. Record the target at the source. | The second, on all replicas before the copy starts. Only that database waits. |
| A store that returned to its former `threads` exited, after a growth that nobody had asked for. | Make the growth an operator's command. Run the threads that have shards. | The second, from the cached map. |

## Open

- Equal requests overload a slower machine: with speeds that differed by 2x, its workers were 97% busy and the others 70%. Balancing by busy time is
  not built. That time also has the followers' work and the fixed cost of an iteration, so at light load it says little. Using it only near saturation
  would move the databases back after each relief, unless placement stored each store's measured speed. That needs a test on unequal machines.
- A feed's consumer that lags by over a minute gets `historyLost` for a moved database. Keeping the events at the old shard would need a drop or a
  `compact` to erase them there.
- A store that stops within a second of the growth has no new shard in its cached map, and exits if it then starts with its former count.
