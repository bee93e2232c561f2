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
storage engine's own format would avoid that, but could not omit the outcome records.

Later, on the same cores:

| Case | Result |
| --- | --- |
| The lag of the slowest shard at saturation, 8,900 transactions/s on 4,000 databases, sampled for 30 s | 2.0 s in the median and 3.3 s at most, with uploads every 3 s |
| Samples of all nodes in the archive's functions and threads, in that run | 1,440 of 73,041. That omits the replication of the spool. |
| The same without an archive | 37 of 55,656, or 0.07%. The machine has no instruction counter. |

## Restores as files

A restore first wrote large commits. Each replica logged them, kept them in memory, and decoded them again for its checkpoint, which took
30% of the samples, and the log 13%. Base images now take the [path of a move](../moves/bulk-transfer.md). 100 databases of 4 MB from a
directory, six runs each, half of them alternating:

| | Large commits | Files |
| --- | --- | --- |
| User CPU time of the three stores | 2.8 to 3.5 s | 1.9 to 2.5 s |
| System CPU time | 2.8 to 7.1 s | 1.8 to 7.9 s |
| CPU time in the next 3 s | 0.5 to 1.1 s | 0.15 to 0.3 s |
| MB/s per core | 40, 45, 46, 62, 67, 71 | 41, 43, 62, 62, 101, 109 |
| Resident memory of a store afterwards | 204 to 275 MB | 64 to 97 MB |

The system time varies with the cost of zeroing new pages, up to 40% of a profile on this virtual machine. So only two runs met the goal
of 100 MB/s. Databases of 150 KB still go through the log, and stay at 25 to 42 MB/s, or about 4 ms each. Thread switches for a dozen
object requests per database lead that profile.

## What failed

- We assumed that a shard knows a staged database by its name, but it only got the final name. So a restored copy counted as newly created
  and got an empty base image, and `undropDatabase` returned it empty. The creation now has the staged name. The simulator had passed,
  because it never restored a restored database. It now does.
- `configureRegion` first returned when the scan had ended, before the first base images. A restore to the next second was refused.
- We planned to keep the change history in a restored database. A stream from a time between the restored one and the restore would then
  have skipped the rollback without an error.
- The simulator found an erased value in a spool, on stores that had lost their quorum before the upload. Dropping a spool needs a log
  entry, so the erasure deadlines now start with the upload. Encrypting the spool would hide the value, but its key is on the same machine.
- A region restore took the end of a stream by a move for a departure from the region. With moves between a region's shards, it would have
  omitted every database that was moving at the time of the loss. The simulator accepts any refusal of a past time, so only reading found it.
- A large commit that spanned the start of a log had lost its first parts, and blocked every restore of its database until the next base image.
- An index merge read the last 16 segments, so one damaged segment failed every later upload. The shard now starts a new log.
- A restore merged all commits in memory, up to the size of the database. Several passes over key ranges would have bounded that too, but
  read the log once per pass. Later batches now overwrite earlier ones.

## On an idle machine

`scripts/benchmark_archive.py` with a release build, all servers on 9 cores of a 32-core AMD EPYC, and the archive in a directory on the stores' disk.

| The main job on 30,000 databases of 64 KB, alternating runs of 10 s | Transactions/s | Server CPU time each, us |
| --- | --- | --- |
| Nothing | 31,530; 30,084; 30,588 | 251; 259; 255 |
| The archive and one consumer of all events | 24,273; 24,771; 23,752 | 343; 334; 347 |

The loss is 18% to 23%, and the goal was 10%. The busy machine had suggested about 6% for each of the two. Two clusters at
2,000 transactions/s on the same three busy cores show where the time goes:

| Thread, us per transaction | Nothing | Both | Cause |
| --- | --- | --- | --- |
| Checkpoints | 23 | 51 | Each replica stores the feed's rows, and the spools that a checkpoint overtakes. They also make checkpoints more frequent. |
| Store workers | 295 | 313 | Copies of three times the logged bytes, and the events' encoding |
| Query threads | 0 | 15 | The feed's reads, which index the new rows first |
| Archive | 0 | 11 | Compression and encryption |
| Log, allocator | 40 | 50 | The stores write 24.3 KB instead of 8.3 KB |
| Fronts | 232 | 234 | |

No function has more than 11 us of the 83, and that one is LZ4. So nothing was changed. A document is logged three times: as a row, in the spool and in its event.
References within a log entry would save only the log's and the network's share, about 10 us. Omitting the feed's compression would probably add more in the kernel's
copy to the page cache than it saves. Reaching 10% needs one record per commit for both the archive and the feed, and that in files which a checkpoint does not rewrite.

With everything unused, the functions of the archive, the feed, the change history and the commit clock have 0.37% of the servers' samples in a `quick` build. That omits
inlined code. Alternating runs vary by more than the goal of 2%.

A restore merged its commits in a B-tree, which had about 7% of the stores' samples. It now sorts them. The largest remaining part is the compression of the new tables, with 18%.
A database of 64 KB took 9 ms of CPU time on the busy machine, a third of it in thread switches for its object requests.

**Stalled consumers.** 2,000 updates of 400 KB each, with a budget of 256 MiB and a feed of 32 MiB per shard. Ten streams and ten feeds were open. Half of them never
sent a `getMore`, and half sent them and never read their sockets. From 160 to 800 MB of writes the front stayed at 38 to 39 MiB, and the stores went from 115 to 127 MiB
to a plateau of 134 to 150. Without consumers they had 29, and 91 to 102 MiB. Afterwards a stream continued, and a feed got 286.
