# The region feed is rows of each shard, merged by a front

## Problem

ETL and a queue of due reminders had to query every database. A region has millions of them on up to 3,072 shards, so one stream per
database is no answer. The feed must cost nothing while unused, outlast a consumer's restart, and keep each database's order across moves.

## Where the events are

Only the last option was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| The Raft log, with a marker per commit | Entries live for at most 210 s, and have rows instead of events. A consumer that restarts slowly would read the whole region again. |
| Every database's own history, with an index per shard | Three more rows per commit and as many deletions, and a read of one database per commit. A drop or a move takes unread events away. |
| One row per commit in a keyspace of the shard | Chosen. It is in the commit's log entry, so failover needs no code, and a segment expires by one `drop_keyspace`. |

A large commit stages its events into a keyspace of their own, because they are encoded before the commit has a time. A transaction that
has written before recording began is repaired. Capturing always would avoid that, at a cost to every bulk write.

The price is erasure: one database's rows are spread over the segments, so a pass scans them all. A second row per commit, by database,
would avoid the scan and slow the commit path.

## Which databases are recorded

The first version recorded every database of a shard once any feed had opened. So a user who could read one database could add about 6% to
every tenant's commits in all regions, store up to 1 GiB per shard, and give every database the feed's weaker erasure.

| Option | Why not |
| --- | --- |
| Only `root` and `backup` open a feed | An application's own user, with a role on `user_*`, is the usual consumer. |
| Only a role with a `*` starts recording | `tenant_7_*` is such a role too. |
| A shard stores the patterns of its consumers' roles, and records only their databases | Chosen. A user's feed then costs what streams on its own databases cost. |

Each pattern expires by itself, so a narrow feed does not prolong a broad one. It ends only after the segment of its last read, which lets
the existing check of positions report the gap. A token has a hash of the roles: with other roles, a resumption must prove that they were recorded.
Refusing a 65th pattern would let one user block all others, so similar patterns are merged instead.

Feed reads have no database, so admission control could not count them. A front paces them per user, and a store queues and schedules them per user.
With 48 shards, 250 idle feeds of one user raised the servers' CPU time from 0.06 to 0.48 cores without the pacing, and to 0.14 with it (one run each).

The erasure of a drop or a move still needs a quorum 60 to 120 s later, and the name stays in the notices. Erasing at once would take the last
events from a consumer that lags by one poll. Erasing without a commit needs a keyspace per database, which is the second option above. A
notice without a name cannot be filtered by role or partition. Both limits now apply only where a database's own reader has opened a feed.

## The token

A position per shard is about 30 KB in every event. A strict merge by time needs only one time, but a shard whose clock is ahead must then
either wait or advance all other clocks, and commit times never return. So the cursor has the positions, and the token has their minimum,
which makes delivery at least once. Up to 16 exact positions remove the repetitions in small regions. They are all or nothing: skipping one
shard's events while repeating another's would leave a moved database's older state last.

New shards are not covered by the time. The token counts the shards, and any other is read from its first record. Such a shard records from
its founding, until the region's first shard has told it that there is no consumer.

## Order across moves

The first design made an arrival wait for its source shard. That misses a database which leaves the region and returns to another shard.
An arrival now waits for all shards, each until its position passes the arrival's time or it has been drained by a later read. The second
condition needs no clock.

## Measurements

`wide` with 4,000 databases, saturated, `quick` profile, tmpfs. Alternating runs on the busy machine varied from 263 to 466 us, and
suggested +40%. So two clusters ran at the same time on the same two cores, which gives both the same noise.

| Server CPU time per transaction, four runs of 10 s | First cluster | Second cluster |
| --- | --- | --- |
| No feed, against one consumer of all events | 285, 297, 281, 289 us | 291, 317, 310, 302 us |
| The previous commit, against an unused feed | 274, 242, 261, 251 us | 289, 244, 284, 246 us |

The consumer costs 6% on average. The second row's 3% is within its noise, so we counted instructions instead: with Callgrind, inside the
leader's handlers, for a transaction of a `find`, an `update` and an `insert` (`quick` profile, the difference between 3,000 and 1,000 transactions).
It takes 63,233 with an unused feed, and 62,505 with the feed's calls and its fields of the write set deleted. That is 1.2%, of a part that excludes the
front, the network, replication and the application of the log.

## What failed

- Erasure after `compact` first ran a minute later, so that consumers could read the events. The simulator then removed the quorum, and the
  values stayed. `compact` now waits for the pass. A drop and a move keep the delay, or most consumers would lose their last events.
- Segments first expired by the majority's clock. With one replica down and one clock a day behind, a stored time was a day old, and recording
  stopped when the clock recovered. The feed now counts its own time from the leaders' monotonic clocks.
- A drop during a large commit left its staged events in memory and in the files until the term ended, because they have a keyspace of their own.
- A full disk first dropped all segments, however small, and ended feeds for no gain.
- A new feed first started each shard at that shard's own answer. In about 1 of 1,500 simulator seeds a database moved away and back while a
  shard was slow to answer, and the feed skipped the commits in between. The model test had made no commit before its first token. All shards
  now start at the highest watermark, and those whose clocks stay behind it at a later, lower one. Our first version let that second time be
  higher than the first, which the extended model refuted at its third seed. The second left the later starts out of the token, so a resumed
  feed returned older events after newer ones, in one of 14,000 seeds.
