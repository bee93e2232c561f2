# A dropped database served again, and was never erased, if its lost shard returned

- **Found by** a model-run check of [an attempted fix for lost shards](databases-on-lost-shards.md), which caused it.
- **Symptom.** After an acknowledged drop or restore, the shard's stores started again. A front with the old route read the dropped documents and
  acknowledged writes to them, and the region copied them to new stores.
- **Cause.** The catalog ended the drop without the shard, but a front keeps a route until its shard refuses it.
- **Fix.** The attempt is undone: a drop waits for its shard.
- **Failed attempts.** Repeating the drop when the shard returned erased the data, but the shard served until the catalog reached it. Ending drops only
  in a region that was created again still lost an insert when its former stores started. A sound fix must invalidate every front's route first.
- **Tests.** `test_cached_route_to_a_returned_shard_serves_no_dropped_database`, `a_drop_waits_for_a_shard_that_the_region_does_not_list`, and
  the cases `lost_shards.cached_route_to_returned_shard` and `cached_route_to_forgotten_shard`.
- **Cost.** A database on a lost shard keeps its name.
