# Our own Raft core

## Problem

A worker thread hosts up to hundreds of groups. Replication may cost about 3 us per commit over three replicas, 75 idle
replicas per store must cost under 5% of a core, and a killed leader must be replaced within about 150 ms. The code must
run unchanged in a seeded simulator, and enforce the [restart quorum rule](restart-quorum.md).

## Options

`openraft` runs asynchronous tasks per group, which rules out both the budget and the simulator. The `raft` crate, 0.7,
is fast enough and does no I/O, and was the first choice. We did not build on it, because nearly every requirement
needed a workaround around its internals:

| Requirement | With the `raft` crate |
| --- | --- |
| A majority of recovered voters, or all | It counts plain majorities. Replies of recovering replicas would be held back outside it until all have answered, which also hides them from its flow control. Its own vote and match index need separate treatment. |
| A follower's log may shrink | It panics on the next heartbeat, and an idle leader never resends. Both need edits to its messages and progress records. |
| No vote twice in a term; replies tied to one campaign | It repeats a vote to the same candidate, and matches replies by term. |
| Determinism | Election timeouts come from `thread_rng`. |
| Dependencies | The last release is from March 2023. It needs `protobuf` 2, which has an open advisory, and we would still convert every message to our own codec. |

The safety argument would have been spread over a library and a filter in front of it. We never built that variant, so
there is no measured comparison.

## Decisions

- **Heartbeats list their groups.** One message per peer carries a few bytes for every group that the sender leads. A
  hibernation protocol would save those bytes but no message or wake-up, and adds states in which a lost wake-up stops a
  group. Followers answer every third heartbeat.
- **A connection reset starts the election.** Voters campaign in turns 40 ms apart, in an order that depends on the shard.
  The pre-vote makes a wrong hint harmless. A voter that refuses a pre-vote because its own log is longer campaigns at once.
- **Timeouts exclude the worker's own stalls.** Otherwise a machine that freezes for a second loses all its leaders.
- **Entries are applied only once they are on the local disk.** A leader could acknowledge after two followers' syncs, but
  its checkpoint could then be ahead of its log. In exchange, a leader with a stalled disk hands over leadership.
- **A wiped replica stays a voter** and is rebuilt by a snapshot. Demoting it to a learner needs a commit, which is
  impossible when all nodes have restarted, and a recovering voter is already excluded from majorities.

## Measurements

`cargo bench -p hearthdb-replication --profile quick`, three runs on a loaded 32-core machine. It is the time of all three
workers per 1.4 KB entry, with one entry per group and flush, and excludes the codec, sockets and the log thread.

| Active groups | 1 | 8 | 64 | 512 |
| --- | --- | --- | --- | --- |
| us per entry | 4.9 to 7.1 | 1.7 to 2.7 | 1.4 to 2.2 | 1.8 to 4.2 |

An entry carries many commits under load. In a profile of saturated stores, the crate's own functions were 0.7% of the
samples, so we did not optimize them.

An idle region of 100 store processes and 2,500 shards used 1.9% of a core per store with three replicas (230 wake-ups a
second) and 0.8% with five (57). The cost follows the number of peers, not of groups.

## Failover and light load

`hearthdb bench run --rate 14000 --failover FAULT --seconds 16 --event-seconds 5`, on the cluster described under
[spacing the syncs](shared-log.md#spacing-the-syncs). That is 70% of 20,000/s, the highest rate that we saw hold a p99 of
25 ms; we did not search for the peak. Each fault ran once with the default settings, and no transaction failed.

| Fault | Slowest affected transaction | Other databases' p99 in the second of the fault | Worst second's p99 afterwards, return included |
| --- | --- | --- | --- |
| `kill` | 74 ms | 17 ms | 26 ms |
| `pause` | 896 ms | 81 ms | 18 ms |
| `isolate` | 918 ms | 111 ms | 19 ms |

In one kill's logs the new leaders served 13 to 23 ms after the connection reset. The rest of the pause is mostly the
kernel, which took 95 ms to close the sockets of a killed store with 850 MB of memory. Nine more kills with other settings,
some on a loaded machine, had a slowest transaction of 78 to 333 ms. We did not test much larger processes; for those the
750 ms election timeout is the bound.

After a silent failure the other databases are not paused, but their p99 rises for one second, probably because they share
threads with 0.8 s of released requests.

At 300 transactions/s, p50 is 4.13 to 4.21 ms. The median transaction thinks for 2.1 ms and a log write takes 0.45 ms, so
the remainder is 1.6 ms, against a goal of 1 ms plus one round trip between stores. It covers five client round trips, each
with four wake-ups of idle threads. We did not try busy polling.

## Bugs found

| Found by | Bug | Fix |
| --- | --- | --- |
| A test with syncs of 1 to 2 s | A vote takes two syncs in sequence, so a fixed timeout never elected anyone: 44 terms in a minute. | The vote timeout grows with each round, and a candidate that is collecting votes refuses pre-votes. |
| Random group tests | A replica discarded between the first vote and the first entry refused to be created again, and the first election needs every voter. | Creation is refused only after a membership change, or for a sole voter. |
| Reading the code | A sole voter became leader before its term was durable. After a crash it could have sent a learner two different logs in one term. | A candidate counts its own vote after the sync. |
| The cluster simulator, 1 seed in 9,500 | A leader with damaged data could not send the snapshot that a unanimous quorum needed. With no commit, no follower recovered, so none qualified as a successor. | After two failed snapshots, such a leader hands over to any voter that has its whole log. |
