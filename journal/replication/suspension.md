# Suspending a failed voter

## Problem

Under the [restart quorum rule](restart-quorum.md), one dead and one restarted voter of three stop a shard. With 6 stores,
one was killed and its peer, which answered `/ready` with 200, was restarted gracefully. 7 of 14 shards lost their leaders,
the directory among them. They stayed down beside five running stores, because repair needs a leader.

## Options

| Option | Result |
| --- | --- |
| A marker on disk for a clean shutdown | Unsound: it rolls back with the disk. It also does nothing for a crash. |
| Remove the dead voter | Two voters tolerate no lost disk while the removal is in flight, and the returning store would need a whole copy. |
| Suspend it in one step | The model finds a violation with one entry and one restart. A majority that still counts the voter and a unanimous quorum without it overlap in one replica, which may be rolled back. It is now a planted bug, which the simulator finds. |
| **Exclude it from majorities, and then suspend it** | Chosen. |

The cost: a suspended voter that has just returned cannot replace a second that fails before the resumption, which takes a
heartbeat and two commits. So a voter that is only silent is suspended after 6 s, and one whose process has exited, and
which must recover anyway, after 1.5 s. A superseded instance during a suspension also counts as a lost disk.

That window does not grow with the voter's lag, because the two steps need only the active voters. In a test it is below 200 ms for a voter
that needs a snapshot. The case that is worse than before is an overlap: a second voter fails while the first is still silent, and the first
returns first. The two used to continue; now they wait for the second. No rule can allow that together with the restart: the pair could commit,
and the continuously running voter could then return with an old disk and form a quorum with the second.

## Rules that the model required

- **A recovering replica counts only for a campaign or an entry that is younger than its incarnation.** The limit on lost
  disks holds at each instant, so two voters could lose theirs in turn, each answering while it is the only faulty one.
- **One of the unsuspended voters must be recovered.** Otherwise two nodes that an override has declared lost form a second
  group when they restart.
- **Probes accept only a majority.** The first commit after a restart completes the recovery, so nothing more is needed.

The model now also discards logs and overrides quorums. It detects all 15 mutations. Its first override let the survivor's
disk return to a time before the override, and the three old disks then elected a leader. That is the loss of an only voter's
disk, which no rule survives, so the action is excluded.

| Bounds: nodes, voters, campaigns, entries, restarts, second instances, suspended | States, no violation |
| --- | --- |
| `3,3,2,3,1,0,0` | 5,401,776 |
| `4,3,2,2,1,0,1` | 8,392,707 |
| `3,3,2,2,2,0,0+discards` | 3,710,641 |
| `3,3,3,1,2,0,1+discards` | 2,278,931 |
| `3,3,2,2,1,0,1+override` | 417,980 |

3,000 random schedules of the implementation pass.

## What failed

- A suspension appends entries to idle groups too. Other groups' writes truncated them, and the returning store needed a
  snapshot of data that had not changed. Trailing entries without data are now copied to the end of the log.
- A node that stores nothing about a shard drew a new incarnation for each reply, so its vote could never match its pre-vote.
  It now has one per process.

## Other majorities

The session registry is not suspended: a store that the leader cannot reach may still grant claims to fronts. A store that
restarts beside a dead one therefore cannot complete its copy, and its history starts with its process. A first statement
that needs more history, at most 61 s, is aborted with a retryable error. The clocks, rebuild grants and `init` count all voters as before.
