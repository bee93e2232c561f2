# Quorum overrides on stores

## Problem

A survivor that had missed a move served the database again, and two regions acknowledged its writes. The same lost
entries can hold drops, creates, either half of a running move, elections, and the creation of shards.

## What a shard knows

The override is part of the Raft membership, so it reaches every later leader and snapshot, and costs a request nothing
but a look at an empty list. The term jumps by 2^18 or more. One jump fixes everything that is derived from terms:
keyspace ids, attempt ids, map versions, and the comparison of log positions with a lost node that returns.

Two holes showed only when we followed a returning node through the code. A log that is truncated beyond the leader's
end accepted every append as matching; a later term before its base is now a conflict. And lost nodes that were only
paused adopted the new term and elected each other above it; a replica that sees a jump is now recovering.

Two survivors with different memberships could each override. They now compare log ends with every store first. The
price is that a store that is down, and neither named nor decommissioned, blocks the override.

## Checking with the catalog

| Option | Result |
| --- | --- |
| Check all records, then serve | No state per record, but one move with an unreachable target stops the whole shard. |
| The catalog lists the shard's databases | It has no index by shard: a scan of all routes per shard. |
| **Check each record at its first use, and the rest in the background** | Chosen. One term per record. The sweep is needed to delete dropped data that nobody asks for. |

A shard without a record does not know the name, so it cannot ask. It answers `Lost`, and the front reports that if the
catalog still names the same home.

## A move that was running

The catalog does not know the outcome, so the source asks the target. The hard case is a prepared copy that does not
serve yet.

| Option | Result |
| --- | --- |
| Discard the copy | A front may hold the lost decision, and would activate the next, undecided attempt. |
| Activate the copy | The attempt may have timed out, and the source holds later commits. |
| Copy again with writes frozen | A second kind of move, which cannot be cancelled. |
| **Activate it if no surviving commit follows its freeze** | Chosen. The source logs an abandoned freeze before writes resume, which costs an entry only after a failed attempt. |

Each override also adds one to the step between epochs, so that no later attempt prepares an epoch that a lost decision
revealed. That matters only if the target has lost its copy too.

We first trusted a record that said "moved". The simulator showed that the survivor can be a cut-off leader whose
decision only the override commits, after a later attempt has replaced the target's copy. Such a decision now stands
only if the target confirms it. It also showed that the most complete survivor can be a learner, which now campaigns.

A target that has lost a decided copy used to confirm the activation, and the catalog then deleted the last copy. It now
returns the database to the source. Once the source has deleted its copy, the database is lost, with an error that says so.

## Returning nodes
The simulator restarted declared-lost nodes on their old disks, and 10 of 8,000 seeds never became ready.
- A cached map kept a shard that only the lost placement commits had planned. A map now drops the shards that the current
  placement leader does not publish. The replica stays, since it may be the last copy, but readiness ignores it.
- A lost placement leader had abandoned a shard that the survivors kept. The tombstone outranked every membership. Giving
  it a term below that of an override would miss a shard that needed no override, so the map revokes the abandonment.

## A sole voter beside a learner

Three of 13,000 simulator seeds ended without a leader. After an override the survivor is the only voter, and after another restart it needs the
override again. It then waited for a learner whose log was later, or equal with a higher node id. That learner never overrode, because none of its
voters was declared lost. Ignoring learners would discard their later commits if the voter's disk is an old copy. The voter now declares itself lost
in its queries, and the better of the two logs wins.
