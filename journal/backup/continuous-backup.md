# Continuous backup uploads a replicated spool

## Problem

The only history was a full backup, which extrapolates to over a day for a region of 15 TB. A user's mistake needs one database at one
time, and a lost region needs all of them with seconds of loss. A region has millions of databases, most of them idle, and each must be
erasable on its own.

## Where the commits come from

Only the last option was built.

| Option | Why not |
| --- | --- |
| The storage engine's files | They differ between replicas, mix databases, and erasure rewrites them. |
| The Raft log, with a marker per commit | The first design. Entries live for minutes, so an outage needs a second buffer on the leader's disk, which a failover loses. A replica that was filled from a snapshot lacks the entries, and truncation would have to respect the upload. |
| A buffer in every replica's memory | A restart of the region leaves a gap, and every gap uploads the whole shard again. |
| Rows of a shard keyspace, in the commit's entry | Chosen. Replication, snapshots and restarts need no change, and an outage only uses disk space. It doubles the logged bytes of a commit. A spool is dropped after 3 s, usually before a checkpoint. |

A large commit is already encoded in parts, which the worker must not iterate. So the spool takes the parts as they are.

## Finding one database

| Option | Why not |
| --- | --- |
| One object per database and upload | One request per commit in the main job. |
| A pointer from each group to the previous one | The newest pointer is one more row per commit, and the archive alone does not have it. |
| Merging the segments by database | Uploads everything again at each level, and a restore races with the deletions. |
| Merging only the indexes | Chosen. All objects are immutable. A restore reads two ranges per 13 minutes since its base image, and one per group. |

Keys and base images are objects of their own, under a MAC of the name. So a listing replaces any registry of names, an erasure overwrites
one object per stream, and an idle database keeps its image for ever. Packing many images into one object would have saved requests, but
would have made idle databases upload again before that object expires.

## Measurements

Three stores and their fronts on three or four shared cores of a busy machine, tmpfs, the `quick` profile.

| Case | Result |
| --- | --- |
| The main job on 4,000 databases, saturated, two alternating pairs | 362 and 344 us of CPU time per transaction without an archive, 411 and 371 us with one in a directory. The rate fell by 6.5% and 1.2%. |
| One database of 4 MB through PyMongo, three runs | 0.06 to 0.27 s from a directory, and 0.14 to 0.37 s from SeaweedFS on loopback |
| One of 160 MB | 4.5 s from either |
| A region of 50 databases of 4 MB | 2.3 s, and 3.7 s of CPU time in the three stores together: 55 MB/s per core, where the goal was 100. From SeaweedFS, 3.0 and 5.1 s. |

Page faults were 22% of the samples of a large restore. Each row is also decompressed, merged and compressed again. Base images in the
storage engine's own format would avoid that, but could not omit the outcome records. The lag at the peak rate was not measured.

## What failed

- We assumed that a shard knows a staged database by its name, but it only got the final name. So a restored copy counted as newly created
  and got an empty base image, and `undropDatabase` returned it empty. The creation now has the staged name. The simulator had passed,
  because it never restored a restored database. It now does.
- `configureRegion` first returned when the scan had ended, before the first base images. A restore to the next second was refused.
- We planned to keep the change history in a restored database. A stream from a time between the restored one and the restore would then
  have skipped the rollback without an error.
- The simulator found an erased value in a spool, on stores that had lost their quorum before the upload. Dropping a spool needs a log
  entry, so the erasure deadlines now start with the upload. Encrypting the spool would hide the value, but its key is on the same machine.
