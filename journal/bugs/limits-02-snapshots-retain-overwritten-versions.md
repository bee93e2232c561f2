# A snapshot retained all versions that were written before it

- **Found by** a model-run stress test.
- **Symptom.** Four documents of 400 KB were updated in a loop, and a client left two cursors or transactions open per second. The leader passed 3 GiB in 13 s,
  while `old_version_bytes` showed 35 MiB.
- **Cause.** After a checkpoint, a snapshot kept the keyspace's whole chain of appended rows, its large commits and its ingested tables. The limit on old
  versions counted only the writes after the snapshot.
- **Fix** (`changes/retained_memory.rs`). The end of a checkpoint keeps only the rows that a remaining snapshot sees, and merges the large commits that no snapshot
  separates. A job repeats that when snapshots have ended, so a slow cursor does not keep what short transactions saw. The rest counts toward a quarter of the
  budget. Above that, the engine frees the oldest changes of the largest keyspace, and their reads fail. So the bound also holds for owners that never ask
  `is_revoked`, such as moves and running statements. Stored changes count as write pressure until they are freed.
- **Not built.** Replacing a snapshot's changes by the checkpoint's tables would end no cursor at all. It needs an undo layer for the writes between the two.
- **Tests.** `retain_only_the_rows_that_remaining_snapshots_see`, `revoke_the_oldest_snapshots_of_the_keyspace_that_retains_the_most`, and in
  `tests/load/test_snapshot_memory.py` the cases of slow clients, slow cursors and new databases. With a budget of 512 MiB, 30 cursors beside 2 GB of overwrites
  peak at 178 MiB instead of 1,447, and all continue.
- **Cost.** Cursors that open just after large inserts now end with 43 once they retain over a quarter of the budget together. A checkpoint's end indexes the rows
  of a keyspace that has snapshots, instead of copying them.
