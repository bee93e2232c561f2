# The size limit

## Problem

The limit was checked against storage's estimate plus the size of the writes. So a full database rejected an `$unset`,
the stored replies of 18 `findAndModify` calls filled a database of one document, and a backup of a full database did not
fit when it was restored. The limit on one transaction's writes counted deletions and index entries, so a document could
grow, by accepted updates, until deleting it was too large.

## Options

| Option | Objection |
| --- | --- |
| A counter row in every commit | One more row on the main job's path, for databases that are 250 times below the limit |
| Look up each replaced row at commit | Doubles the reads of large commits, and needs a job of its own |
| Scan when the estimate is near the limit, and keep the result in memory | A scan of up to 1 GiB whenever a large database has been idle for 3 s |
| **The stored statistics of `dbStats`, started at half of the limit** | A large database writes one more row per statement |

The statistics already had what was hard: they are built in steps, each statement writes its change without reading, so
writers do not conflict, and rollback and repair treat that row like any other. The change that a commit makes is the sum
of those rows in its write set. None of the other options was built.

An estimate never rejects. If it cannot show that a write fits in three quarters of the limit, the write waits for the
statistics and runs again. The estimate samples overwrites, so it can be too low; the remaining quarter is for that.

## The write limit

Splitting a large `insert` into several commits would have kept the limit, but the manual promises that a command is one
transaction. The limit now counts only the documents written. Deletions and index entries are bounded by memory alone,
which became affordable when large commits began to enter the log in parts.

## Left

Stored replies no longer count toward any limit of the database, so a tenant could fill a disk with them for the 35 minutes
that they last. A database whose estimate exceeds its size by 1 GiB loses them.
