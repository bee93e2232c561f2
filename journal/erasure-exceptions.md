# Exceptions to the erasure deadline

- **Found by:** A model-run reading of the manual and the journal. It has no reproduction.
- **Symptom:** `guarantees.md` promises erasure within 5 minutes, while `storage.md` lists cases in which it takes longer.
- **Status:** Open. No fix has been tried.

| Case | Obstacle |
| --- | --- |
| A shard holds entries that cannot commit | They may still commit, so they must stay, and a worker's shards share one log. A fix would copy them into a new segment. |
| A replica copy outlasts the log's retention | The receiver needs the entries since the copy began, or it never catches up. |
| No free space, or a slow disk | A purge writes the live rows before it can release the dead ones. |
| A deadline below 15 s | Erasure takes several ticks of 1 s. Refusing such a value would stop nodes at the upgrade. |
