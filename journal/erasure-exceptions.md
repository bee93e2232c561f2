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
- **Failed attempt for full disks:** Erasure works when the stores themselves have filled the disk, because they stop at a
  reserve. For a disk without any free byte we tried a preallocated file of 16 MiB, which the test removed at the drop. It helped
  only if the other program had stopped writing; one that continued took the space first. It was not built into the store.
  `test_erasure_on_full_disk.py` has both cases, and expects the second to fail.

| Remaining case | Obstacle |
| --- | --- |
| No free space, or a slow disk | A checkpoint must store the live rows before the dead ones can go. |
| The receiver of a long replica copy | It learns of a drop from the log that follows the copy, like any replica that lags. |
| A deadline below 15 s | Erasure takes several ticks of 1 s. Refusing such a value would stop nodes at the upgrade. |

**An untested attempt.** Commit 9c2d257 lets writes that get ENOSPC use a preallocated unnamed file. It narrows the wait on a
disk without free space, but changes every file write. It is reverted until someone else has tried to break it.
