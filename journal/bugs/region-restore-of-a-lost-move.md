# A region restore kept failing for a lost move after its repair

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A database moved to another region, which was lost before it had uploaded that copy. The operator restored the name there, from a time before the move.
  Every later restore of the first region into a new cluster exited with 1 for that name, although the other region's archive had its current database.
- **Cause.** After the end of a moved stream, the reader searched the other archives only for a later epoch of the same id, and a restored database has a new one.
- **Fix.** It also omits the name if the same cluster has written a later database of it in another region, which has started by the time of the restore.
  A time between the move and the repair still fails, and so does a restore into the cluster that has written the archive. Both accept `--omit-departed`.
- **The same mistake.** With `--at` after the loss of a shard, each of its streams failed as not covered, also if its database had moved away just before the loss, or had been
  restored into another region. Such a name is now omitted once the other region's stream has started.
- **Tests.** `test_omit_a_lost_move_once_its_name_has_a_later_database`, `test_omit_the_departed_databases_of_a_lost_region_at_a_later_time`.
- **Cost.** None: those streams were already read.
