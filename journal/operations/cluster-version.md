# Rolling upgrades: one cluster version that spreads over the connections

## Problem

Every release so far changed the node protocol, and nodes with different versions refused each other. So each upgrade stopped all
regions, and the only way back was a restore. A new binary on one store of an old cluster could not join, but converted its directory
within 4 s, after which neither binary could use it. No field could be added to the hello, because the proof covered a re-encoding of it.

## Options

None of these differ in speed, so they were compared by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Self-describing messages | They tolerate a new field, but not a new log mutation or file format, which is the hard half. Every message would pay for tags. |
| The version in the catalog's control feed, activated per shard by a log entry | The feed and a log entry travel separately, so a follower can receive an entry of the new version before it has stored that version. Local files belong to no shard. A catalog that loses commits could lower it. It needs a new stored format in three places. |
| A maximum that each node stores, and sends ahead of its messages | Chosen. |

The version only rises, so it needs no consensus. It needs an order: nothing of version N may reach a node that has not stored N.
The connection gives that order. The cost is one atomic load per sent message, and one directory sync per upgrade.

## What the first design got wrong

- **Spreading the active version.** A binary that supports 5 and 6 starts at 5. On one empty store it would have finalized a cluster
  that was still trying 5. So only a version that an operator has finalized spreads, and the file's name records that.
- **Relying on the handshake to exclude old nodes.** An old node that is already connected would decode a log entry of the new
  version, whose payload is opaque. So the report is sent again on open connections, and the receiver closes them.
- **One agreeing node as the condition for a conversion.** It was chosen because the configuration can list stores that were replaced
  long ago, so a healthy cluster may have no configured majority. But two new stores that are cut off from a running old cluster would
  convert, and take their region's quorum with them for good. The rule is now a majority, and no disagreement. An outdated
  configuration then delays the start until it is corrected, which loses nothing.

## Fronts

The topology lists no fronts. `finalizeUpgrade` finds them through the directory leaders, which every serving front polls. One that
is missed exits at the finalization, and holds no data. At first it only lost its connections. But it still answered `hello`, so the
test's driver kept choosing it, and a transaction failed.

## The test

`scripts/build_next_version.py` edits a copy of the source: one more version, a new message and a new write batch format. A switch in
the shipped binary would have tested code that no release runs. The first cluster version is 4, which continues the protocol's numbers.

## The snapshot of the messages

We meant to trace the types with `serde-reflection`. By its source, it keys types by their unqualified name, which conflicts for `Page<T>` and
for four names that two modules use, and each nested enum must be traced by hand. Golden bytes cover only the variants that someone lists.
The test parses the source with `syn` instead, and follows the field types from the frame. It misses the contents of opaque payloads, such
as log entries, which are stored formats with golden bytes of their own. It also fails on a rename, which changes no byte, because names
are the only sign that two fields of one type have been swapped.

## A new cluster starts finalized

Version 5 is the first that differs from a binary's oldest one, and it carries fixes of lost data. `init` used to leave a new cluster at the
oldest version, so it would have had those bugs until someone ran `upgrade finalize`. Now `init` finalizes the newest version that all nodes
support, in the rounds in which it creates the catalog. It does so only there: `cluster start` also runs `init` on existing directories, and
finalizing then would end the rollback without being asked. The cost is that a new cluster cannot go back to the previous release.
