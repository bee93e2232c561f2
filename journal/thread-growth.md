# More threads for an existing region

## Problem

A shard runs on the same thread index on every store, and that index is part of its id ([sharding.md](sharding.md)). So a
region kept the thread count of its first start, however its machines grew. With 100,000 active databases one store
thread is full while other cores are idle. Added stores had the same limit: they could only take whole shards.

## Options

The first three were rejected by reasoning, not built.

| Option | Why not, or why |
| --- | --- |
| Each store maps shards to threads by itself | Every message would need a lookup per node, Raft traffic would cross threads, and a shard's entries would have to be cut out of its thread's shared log at a restart. |
| Many logical workers per thread from the start | Each has its own log and connections, so batches and syncs shrink on every small machine. |
| Split a shard's Raft group | A new protocol, in the layer where mistakes lose data. |
| **New shards on the new threads, and moves of databases to them** | The move between regions already copies a database while it serves, survives every fault, and erases the source. It never looked at the target's region. |

## Decisions

- **Placement raises the count by itself**, once every store is up and runs more threads. A store that is down blocks
  that, because it may return with fewer. The new threads get as many shards as the old ones have.
- **Moving is the operator's command**, `rebalance-region`. A move aborts the database's open transactions and uses the
  disks, so it should not start during a rolling restart. The command keeps no state: it counts the databases of each
  shard, and moves the surplus. It equalizes counts, because the catalog knows no sizes, and takes databases at even
  distances in name order.
- **No stored format changed.** A move inside a region has no queue row. It starts at once, as the database's only move,
  and its task already stores the target shard.
- **The target must be a shard that takes new databases.** A move to a shard that does not exist could never be cleaned up.

## Checks

The simulator draws such moves among its others: 800 seeds with about 860 of them pass. At first three seeds reported a
lost database. In each, a quorum override had discarded a period in which the database moved to another shard. That is
the documented outcome for a move into the region, so the checker and the docs now count both alike. The simulator does
not change thread counts; `tests/test_thread_growth.py` does, with real processes and checked writers.
