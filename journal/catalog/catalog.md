# The catalog and its feeds

## The problem

A catalog commit takes a WAN round trip, yet the targets are 20,000 creates and 700 moves a second, with memory that does
not depend on the number of databases. Any request can be duplicated, and delayed without bound. Rates are in
`thirty-million-databases.md` and `migration-waves.md`. The rejected options below were rejected on paper, not built.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Pipelining | Commands run on the applied state plus the unapplied writes, and commit together every 10 ms. | One commit at a time adds up to a round trip of queueing to every command. |
| Cold rows | A command reads before it writes. If a read would block, a job warms the cache and the command runs again. | Using the job's result needs a proof that no write to the row happened in between. |
| Duplicates | Every outcome is stored in a keyspace per generation of 60 s. A command names its generation, and is refused once that is deleted. | Idempotent commands are not enough: a late copy of a create that found the name present would undo a drop, and a late copy of a drop that found nothing would undo a create. Expiry by wall clock would make safety depend on clocks. |
| Feeds | The catalog pushes each batch once. A directory that stays behind for a tick pulls, from the catalog or a peer. | With long polling alone, a change waits up to a round trip for the next poll. |
| Trimming | One row per batch, one keyspace per 8,192 changes. | A row per change adds a write and a delete per create on each of 12 replicas. |
| Snapshots | Pages of the live table, followed by a replay from the position of the first page. | A pinned snapshot holds state at the source, and restarts when either leader fails. |
| Creates | The route is published with the intent, so the shard and the directories learn of it in parallel: three round trips. | Publishing after the shard's answer takes five. The price is that a front can see `NotHere` before the acknowledgement, and retries. |
| Queued moves | A stored FIFO queue and a concurrency limit per pair of regions. | With one queue, moves to an unreachable region would occupy every slot. |

## Testing

`crates/catalog/tests/simulation` runs these state machines with one to five regions, 5% message loss, duplicates up to
200 s late, partitions and leader changes. 3,000 seeds of both random tests passed at the first attempt. So that this
would mean something, we broke eight rules in turn (no stored outcome, no joint majority, no early user changes, and five
rules of the proof); the default test run caught all eight.

## Bugs found

- With the catalog's disk full, `dropDatabase` waited for the space that only a drop could free. Drops, cancellations and
  revocations now pass, and the rest is refused at once.
- A create waited for the home region's directory. In a new region that directory spends a minute loading 32 million
  rows, so creates there timed out. Only the full-size run showed it. A majority of the directories now suffices too,
  because every serving region can reach one of them.
