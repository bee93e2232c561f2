# Sharding: whole databases in few, thread-bound Raft groups

## Problem

A region holds millions of 4 MB databases, and no transaction leaves one of them. The unit of replication decides how
much can be batched, what an idle database costs, and how a region grows.

## Options

The first three were rejected by arithmetic and not built.

| Option | Why not, or why |
| --- | --- |
| One group per database | 10 million groups in the busiest region. Heartbeats alone would exceed the transaction load, and nothing is batched. |
| Key ranges that split anywhere | A database could straddle two groups and need two-phase commit. |
| Hash of the name | Adding a shard would move existing databases, and the catalog stores each database's home anyway. |
| **Groups of whole databases, assigned at creation** | One leader gives out read versions, validates and stores. An idle database costs the group nothing. |

## Decisions

- **A shard runs on the same thread index on every store**, and that index is part of its id. A front's thread sends to
  the store thread that executes, and Raft messages flow between equal threads, so no request crosses threads. The price:
  a region's thread count is fixed at its first start.
- **Two data shards per store thread.** All commits of one shard in one log write share one entry, and a probe grows
  with the number of shards, so fewer is cheaper. Two is the least that lets a dead store's load split over both
  survivors, and lets a region double with an even spread.
- **No splitting.** Growth adds empty shards, which take the new databases. Existing data therefore spreads over at most
  as many leaders as there were shards when it was created; `min_shard_count` buys headroom. This is the main known limit.
- **Leaders apply before followers**, and followers get 1 MB per flush, so a returning store's catch-up does not stall
  the shards that it leads.

## Measurements

At 20,000 transactions/s on three one-thread stores, the functions of the `store` crate (dispatch, the apply loop,
`LeaderContext`) had 0.5% of a store's `perf` samples as self time. The rest is storage, queries and the kernel, so the
`BTreeMap` lookups by shard were left alone.

Many shards are affordable too: see `placement.md` for 2,500 on 100 stores.
