# A region restore to a time just before or within a move restored the database nowhere

**Found by.** A model-run review of the fixes of restores.

**Symptom.** With `--at` up to one upload interval before a move, the source's restore failed and the target's lacked the database.

**Cause.** The source's stream ended at the seal, whose time lagged the wall clock on a quiet shard. And a time between that end and the target's start needs
both streams, but a store read one archive.

**Fix.** The seal advances the clock as a read does. For a time in the pause, the command passes the target's archive in `source.otherArchives`, so the store
selects as it does within a cluster. Passing the end as `atTime` was rejected: a millisecond can have commits on both sides of a cutoff.

**Test.** `test_region_restore_to_a_time_before_a_move`, `test_region_restores_have_a_database_once_at_each_time_of_its_move`,
`test_restore_to_a_time_before_a_move_to_a_region_without_an_archive`.

**Cost.** One optional field of `restoreDatabase`.
