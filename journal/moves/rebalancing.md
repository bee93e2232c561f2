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

## Open

A quorum override can lose a database whose move began just before its survivors were cut off, as it can after a client's move. Without
the move it would have lost only its latest commits. The target could confirm the copy only once all its voters have it.
