# Exceptions to the erasure deadline

- **Found by:** A model-run reading of the manual and the journal.
- **Symptom:** `guarantees.md` promises erasure within 5 minutes, while `storage.md` lists cases in which it takes longer.
- **Fix for entries that cannot commit:** A group writes its unapplied entries again, in one frame, when their segment expires.
  An entry record already replaces the log from its index on, so the format is unchanged. The old segment goes once that frame is durable.
- **Fix for long replica copies:** An expired segment that only a copy needs leaves the directory and stays open, like a
  storage segment that a snapshot reads. State records describe the log without it.
- **Tests:** `test_dropped_database_leaves_the_log_of_a_store_without_a_quorum`, `disk_tests.rs` and `random_tests.rs` in
  `crates/replication`, the simulator, and the fault case `power_checks.power_loss_during_log_rewrite`.
- **Cost:** A stopped group rewrites up to 64 MiB every 3.5 minutes. On a disk below its reserve it does so only if the
  entries fit into the current segment. A sender that restarts during a long copy has lost the entries that its receiver needs.
- **Failed attempt for full disks:** A preallocated file of 16 MiB, removed at the drop, helped only if the other program had
  stopped writing. One that continued took the space first.
- **Fix for full disks:** A node allocates up to a quarter of `min_free_disk_bytes` to a file without a name. A write that gets
  ENOSPC shortens that file by its own length and retries at once, and freed space returns to the file at once. With half,
  `durability.disk_reserve_with_eight_threads` failed, because too little stayed free.
- **Test:** `test_erasure_on_full_disk.py`, beside a program that takes all free space every millisecond. Its case with a reserve
  that is too small for a checkpoint is an expected failure.
- **Cost:** Up to 64 MiB per node that `df` shows and `du` does not. Nodes that share a disk refuse writes that much earlier.

| Remaining case | Obstacle |
| --- | --- |
| No free space and a reserve that is missing or used up, or a slow disk | A checkpoint must store the live rows before the dead ones can go. |
| The receiver of a long replica copy | It learns of a drop from the log that follows the copy, like any replica that lags. |
| A deadline below 15 s | Erasure takes several ticks of 1 s. Refusing such a value would stop nodes at the upgrade. |
