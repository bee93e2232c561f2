# Erasure

## The problem

A search for random markers found a dropped database, a moved one, and deleted and expired documents in 6 files each,
minutes later: one segment and one log segment per replica. Nothing bounded that time. A segment was rewritten only when
a third of its shard was dead, and the log was truncated only by size, into recycled files that kept their contents.

## Segments

| Option | Why not, or why |
| --- | --- |
| Rewrite each segment that held the keyspace | Up to 32 MiB per segment for a database of 4 MB, at 40,000 moves a minute. It remains as the fallback. |
| Punch every table as soon as a merge replaces it | A system call and a block rewrite per keyspace and checkpoint, on the main job's path. |
| Punch whatever no live table covers, with no new state | Each round reads the descriptors of all keyspaces in every touched segment, and repeats the old holes. |
| Encrypt per database and forget the key | The key must then be erased from the same files, and it does nothing for deleted rows. |
| **Each descriptor lists its replaced tables; a drop or a purge releases them** | Chosen. About 8 bytes per replaced table, and no I/O until somebody asks. |

None but the last was built, so the comparison is by reasoning. With `storage_benchmark leader`, three alternating runs
each, the engine's time per transaction before and after this change and the staged commits was:

| Shape | Before, us | After, us | Written, MB |
| --- | --- | --- | --- |
| 200 databases of 4 MB | 9.5, 8.1, 7.6 | 9.6, 8.2, 7.8 | 313, both |
| 10,000 databases of 64 KB | 28.6, 28.0, 24.2 | 26.7, 27.0, 22.1 | 234, both |

Those runs are short, so no descriptor reached its limit of 64 dead ranges. Beyond it a busy database pays one hole per
replaced table, or its segment is copied if that is cheaper. That steady state was not measured.

In one run of about 300 moves of 4 MB, with a deadline of 20 s, a store of the first region applied 469 MB, wrote 471 MB
to segments and erased 224 MB. A wave of 40,000 moves a minute was not run.

What a first design overlooked:

- Punching only the live tables misses the older copies that merges left behind.
- Descriptors hold each table's first and last key, so replaced descriptors leak ids and index keys.
- The oldest run can hold tombstones, when a stepped merge empties the run below it.
- A snapshot of one database keeps a replaced segment, and with it the erased rows of all its neighbours. Such a file now
  loses its name and stays open.
- A snapshot that has not read its descriptor holds the whole shard. The erasing job loads it, instead of waiting.
- A hole invalidates the checksums of the footer, so the scrub verifies such a segment table by table.
- A dead range may name a deleted segment, so segment numbers must never be reused, even after a restart.

A test found one more: timers that restarted at `Instant` 0 made restarts every 20 s postpone the erasure for ever.

Version 1 recorded no dead ranges. Its segments are therefore copied once, in the background, after an upgrade.

## The log

Zeroing each recycled file would double the log's writes. A busy log overwrites them anyway, so only the unused end of a
closed segment, and a spare that stays unused, get zeros. A segment's first frame with data records the wall clock. The
alternatives for a restart were to reset the age, which misses the deadline, or to expire everything, which turns each
restart into snapshots for the lagging replicas.

The cost: a replica that was away for more than 3 minutes gets snapshots, where a quiet cluster used to keep days of log.
A strict age limit would also make any longer transfer fail for ever, so a running transfer holds the entries after it.
