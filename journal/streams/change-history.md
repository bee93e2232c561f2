# The change history is rows of the watched database

## Problem

Nothing reported what had changed, so RxDB pulled 0 of 2 documents, and Socket.IO's adapter delivered 0 of 10 events. A stream must
continue through any front, across failovers and moves, for up to 7 days. A region has millions of databases, few are watched, and the
others must pay nothing.

## Where the events are

Only the last option was built.

| Option | Why not |
| --- | --- |
| The Raft log | It keeps entries for minutes, has no commit boundaries, names a deletion only by its key, and stays behind at a move. |
| Rows for every database | About twice the written bytes for the main job. |
| A buffer in the leader's memory | Lost at each failover. |
| Rows of the database, once it is watched | Chosen. Replication, moves, snapshots and the erasure of files need no change. |

The flag is part of the definitions. Every statement reads those anyway, so an unwatched write tests one field, and a transaction that
overlaps the first `watch()` is repaired by the existing validation. The price is that `startAtOperationTime` cannot reach back before
the first stream. It is refused with 286, unless the leader knows that the database has had no commit since that time.

## The position of a commit

The position is one 64-bit hybrid time, which is also the `operationTime` and the `clusterTime`. The first design was
`(epoch, term, time)`. That needs no stored state, but clients compare and send only the time, so the time itself must increase.

- A watched database stores its newest time in a head row, which fails over and moves with it. Reading that row in the commit path would
  cost every database a read, and the commit path cannot wait for the disk. So the statement that captures the first event reads it,
  without validation, and the leader takes the later of that value and the last one that it has sealed.
- A large commit is encoded and staged before it has a time. So events are keyed by a batch id, and one small row per commit orders the
  batches. An event's key ends with its byte offset, not its index, which gives the commit's size for free and shows any missing event.
- A token has 32 random bits of its commit, so a commit that a quorum override has lost is not confused with a later one.
- Bits 18 and 19 of the counter stay 0 for the marks of object mappers. Their commit's reply must exceed its mark, so it can be
  later than the commit.

Every commit gets a time, watched or not, at one place: `ChangeHistory::stamp_commit`. An archive and a region feed can put that time in
the log there, and reuse `Event` and the reader. [Commit times](commit-times.md) explains why the time also increases for unwatched databases.

## Waiting

A `getMore` as an ordinary waiting request would count toward its database's 4,096 tasks, make admission control see a concurrent
database, and cause a directory lookup every 250 ms. So a waiting read leaves the scheduler with its empty batch, and the front sends
reads outside `forwarding`. The store keeps no cursor, so a failover or a move loses nothing.

A drop deletes the history at once, because keeping it would break the erasure promise. The front derives the last events instead.
At first a stream that lagged at a drop got those in place of its unread events, which was a silent gap. Now the drop's log entry stores the
last position, about 20 bytes without document data, and the front derives the events only for a stream at exactly that position. Any
other stream gets 286. Delivering the unread events would need the dropped keyspace to stay, and a way to find its shard without a
name. A stream that is resumed after the drop lacks that way too, so it gets 286 even if it had read everything.

## Measurements

One region with three stores and one front on three shared cores, tmpfs, the `quick` profile, a busy machine. One run each unless a range is given.

| Case | Result |
| --- | --- |
| Main job, nothing watched, saturated | The new functions that were not inlined have about 0.2% of the samples in `perf`, including all readings of the shard's clock. No alternating runs were made. |
| 10,000 streams on 10,000 databases, 440 commits a second | From sending a write to its event: p50 1.3 ms, p99 6.3 ms. Its acknowledgement: 1.2 and 6.2 ms. |
| The same, later, three runs at a load average of 50 to 105 on 32 cores | p99 of 11.8, 27.6 and 28.7 ms. The acknowledgements: 11.5, 27.1 and 28.5 ms. |
| The same streams, idle | 0.25 cores at the front and 0.42 at the stores, for one read per stream and 0.9 s. 3.4 KB of front memory each. |
| 10,000 streams on one database | All have the event after at most 0.5 s. The Python client was probably the limit. |

Milliseconds through PyMongo for 50,000 documents of 350 bytes, over three runs. MongoDB 7.0 had one node and always writes its oplog.

| Operation | Unwatched | Watched | With images | MongoDB | MongoDB with images |
| --- | --- | --- | --- | --- | --- |
| `insert_many` | 265-294 | 256-502 | 315-462 | 344-358 | 284-393 |
| `update_many` | 94-160 | 177-357 | 191-459 | 346-364 | 471-537 |
| `delete_many` | 43-65 | 106-219 | 145-173 | 337-349 | 630-1,079 |
| Reading the 152,000 events | | 2,555-3,319 | 2,803-3,006 | 3,012-3,280 | 3,039-3,924 |

## What failed

- We guessed that a difference of the two documents gives MongoDB's `updateDescription`. It follows the operators instead: a positional
  operator that changes two elements reports the whole array, and the nulls before a new element are omitted. The differ now walks the
  update's paths.
- An index on a collection with documents had no `createIndexes` event, because a build publishes it outside `define_collection`. Our
  comparison with MongoDB had indexed only an empty collection. The unified tests found it.
- The sweep first read the head row of every database. A test that counts reads found it, and the definitions now say whether rows remain.
- The reader refused expired events by the leader's time, while the trim used the majority's. The two differ when one clock is wrong and
  one replica has not been heard. Seven of 100 seeds with only clock jumps failed, and the check was wrong too: with 16 jumps per seed, most
  of a region's clocks can be a day ahead, and then the history expires by design.
- The simulator first failed with 286, because its workload runs `compact`, which erases the history by design. Most watched databases now
  have no compaction, and the events before an erasure are checked too.
