# The restart quorum rule

## Problem

Raft assumes that a disk keeps what was synced. Suppose C is cut off, a commit lands on A and B, and B returns with an
old or empty disk while A is paused. B and C then elect a leader without the commit. An id on the disk detects an empty
disk but not an old copy, so a restart cannot be told from a rollback.

## Options

| Rule | Result |
| --- | --- |
| Trust the disk | Loses the commit above. As a planted bug it fails 27 of the 54 random schedules and every scripted bad-disk case with a paused leader, in 1.5 s. |
| No vote until recovered | Never elects after all nodes restart. |
| Recovered on holding any committed entry | The model finds a violation with two entries and one restart. |
| **A majority of recovered voters, or all; recovered through an entry appended after the restart** | Chosen. With three replicas, one dead and one restarted stop the shard. |

A node without data never votes, but taken literally that stops a shard forever when all nodes restart and one disk is
empty. So an empty node abstains: it completes a unanimous quorum, provided that the voters without entries are too few
to have committed anything alone.

Creating a group needs no protocol of its own. New replicas are recovering, so the first election is unanimous, and a
repeated creation on a wiped disk is one more rollback. We first planned to address each creation to an incarnation id,
which fails as soon as a node restarts in between.

## The model

`crates/replication/tests/model` searches all interleavings of campaigns, votes, appends, single-voter changes, commits,
tombstones, and restarts of one or all nodes with any prefix of a log. It checks one leader per term, that leaders hold
all committed entries, and that probes never confirm a replaced leader. States are compared by 64-bit fingerprints. Four
mutations of the rules each produce a violation.

| Nodes | Initial voters | Campaigns | Entries | Restarts | States, no violation |
| --- | --- | --- | --- | --- | --- |
| 4 | 3 | 3 | 1 | 1 | 1,437,639 |
| 4 | 3 | 3 | 2 | 0 | 1,824,290 |
| 6 | 5 | 2 | 1 | 2 | 4,003,513 |
| 3 | 3 | 3 | 2 | 2 | 13,697,804 |
| 4 | 3 | 2 | 2 | 2 | 37,799,607 |
| 4 | 3 | 2 | 3 | 1 | 199,404,093 |
| 4 | 3 | 3 | 2 | 1 | 294,025,757 |

We expected single-step membership change to carry over unchanged. The model found two exceptions, while 6,000 random
schedules of the implementation, which never go below three voters, found neither:

1. **Two voters tolerate no lost disk, even briefly.** A cut-off leader A removes B, leaving {A, C}. B and C elect B and
   commit. C rolls back, and "all of {A, C}" confirms A's stale reads. So a voter is replaced by promoting its successor
   first. The group only passes through two voters when that is its target size, or after an override.
2. **A removal hid a lost disk.** While B is cut off, the promotion of D commits on A, C and D. C rolls back and is removed,
   so it never recovers. When A later rolls back, it is the only fault among the members, yet {A, B, C} elect B
   unanimously under the old membership. Now a voter is removed only when a majority without it holds the previous change.
   Replacing a dead voter is not delayed, because its successor's promotion already committed without it.

One limit remains and cannot be removed: if most voters of any past membership return with disks from that time, and the
others have lost theirs, they are indistinguishable from that group.

## Random schedules

Each runs three groups on three to seven nodes for 1,200 steps, with message loss and duplication, one-way partitions,
pauses, power loss during writes, failed syncs, full, old, empty and corrupt disks, repeated creations, leader transfers
and membership changes. Afterwards every group must recover by itself. 10,000 schedules pass.
Omitting the sync fails 31 of the first 54.
