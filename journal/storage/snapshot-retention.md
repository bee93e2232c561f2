# Limiting the disk space that snapshots retain

## Problem

A database with 10 documents opened one cursor after each overwrite of its neighbour's 24 MB. Each cursor kept the segment with its own
few bytes, and so the neighbour's old versions, until a disk of 600 MiB refused writes. `max_database_version_bytes` counts only the
cursor's own database.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Punch holes over the tables that no snapshot reads | Ends no cursor, but needs holes, and no bound follows: cursors can also retain their own database once per merge. |
| End the snapshots with the oldest checkpoint versions, which `ReaderRegistry` knows | The oldest is often a backup of an idle database, which retains nothing. |
| A fixed limit alone | It is too high for a small disk or too low for a large one. |
| **Revoke the oldest obsolete segments, and end the snapshots that read them** | The check is one atomic load per snapshot and second, unless a segment is revoked. |

The limit is the lower of `max_snapshot_disk_bytes` and the free space above the reserve. Each worker compares only its own segments
with the shared free space, which still leaves some of it free. Without a floor, a disk that is full for another reason would end every
cursor and transaction that outlives a checkpoint, including the backups and deletions with which an operator reacts. So half of the
reserve is always allowed.

The oldest revoked segment can belong to a tenant that did not cause the excess. Charging segments to databases would be fairer, but
many snapshots share each one.
