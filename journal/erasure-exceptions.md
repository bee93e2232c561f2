# Exceptions to the erasure deadline

- **Found by:** A model-run reading of the manual and the journal.
- **Symptom:** `guarantees.md` promises erasure within 5 minutes, while `storage.md` lists cases in which it takes longer.
- **Status:** Open. No fix has been tried.
- **Tests:** Two are expected to fail: `test_erasure.py::test_dropped_database_leaves_the_log_of_a_store_without_a_quorum`
  for the first case, and `a_drop_reaches_a_move_that_only_its_target_knows` in `crates/catalog` for the last, which the
  simulator found.

| Case | Obstacle |
| --- | --- |
| A shard holds entries that cannot commit | They may still commit, so they must stay, and a worker's shards share one log. A fix would copy them into a new segment. |
| A replica copy outlasts the log's retention | The receiver needs the entries since the copy began, or it never catches up. |
| No free space, or a slow disk | A purge writes the live rows before it can release the dead ones. |
| A deadline below 15 s | Erasure takes several ticks of 1 s. Refusing such a value would stop nodes at the upgrade. |
| The catalog and the source both lose a move, and the database is dropped before the scan finds it | The target keeps its copy for good. The scan deletes no serving copy, because a staged or recovered database has no route under its stored name either. |
