# The simulator

## The problem

Faults that overlap during a move or a membership change are too rare to meet on real processes, and do not replay. The
workers take messages and time as input, so a simulator needs only an event queue, links and in-memory disks.

Clients append unique values to lists. The final lists give each key's version order, so strict serializability is one
search for a cycle. The key window slides, because a fixed one stops producing inserts, and hence phantoms, after a second.
Most seeds enable only a random subset of the faults. A seed costs about 0.4 s of CPU time.

The first 100 seeds passed at once, which proved nothing until the planted bugs failed them.

## Planted bugs

Seeds 0 to 99 at `db15e7f`, about 45 s of CPU time per bug. A few failures may be the unrelated bugs below.

| Bug | Failing seeds | First | Symptom |
| --- | --- | --- | --- |
| No fsync | 14 | 0 | A replica without data after power loss |
| No term probe | 1 | 72 | A dependency cycle |
| No range check | 48 | 5 | A dependency cycle |
| No move fence | 73 | 0 | An acknowledged write is lost |
| No outcome record | 58 | 0 | An aborted write was applied |
| A recovering replica votes | 19 | 2 | A move never ends; an epoch goes backwards |

## Bugs found

| Commit | Seeds | Failures | Causes |
| --- | --- | --- | --- |
| `db15e7f` | 9,600 | 27 | A resent write was applied by one leader and refused by another, and the front reported the refusal. Both identity files corrupt stopped a node for good. A damaged leader could not send the snapshot that its quorum needed. A placement leader was missing from every cached map. |
| `edf7003` | 30,000 | 2 | A failed lookup made a front treat `root` as revoked. |
| `7611809` | 100,800 | 5 | The fix for the missing placement leader was incomplete: a router ignored a hint that arrived before it knew the node. A network duplicate of a write refused on a full disk ran after space returned. |
| `bff3846` | 104,000 | 1 | Seed 2301; see below. |

The last run had 69,411 passing seeds with 3 replicas and 34,588 with 5, 41 million commits and reads, 500,000 moves and
1.8 million faults. No run lost an acknowledged write or broke serializability.

## Seed 2301

A single write is refused on a full disk, the store restarts and leads again, and only then does a duplicate made by the
network arrive. It is applied, though the client was told that it failed. The refusal is remembered only in memory, because
logging refusals could use up the space that `dropDatabase` needs.

The runtime cannot deliver such a duplicate: a frame belongs to one TCP connection, and the front reports "unknown" for
anything that it resent. We did not narrow the simulator's faults to match. A write now names the term that it is sent to,
and the fault `DuplicateRejectedWrites` runs this schedule on purpose.

## What real power loss added

The promise check kept all 17 applicable promises through 7 power losses at `7611809` and 4 at `bff3846`, of single stores
and of whole regions. It did not catch the planted missing fsync, because that power loss keeps `O_DIRECT` writes, which the
log uses. So only the simulator tests the log's sync.
