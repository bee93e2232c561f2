# A dropped database served again, and was never erased, if its lost shard returned

- **Found by** a model-run check of [an attempted fix for lost shards](databases-on-lost-shards.md), which caused it.
- **Symptom.** After an acknowledged drop or restore, the shard's stores started again. A front with the old route read the dropped documents and
  acknowledged writes to them, and the region copied them to new stores.
- **Cause.** The catalog ended the drop without the shard, but a front keeps a route until its shard refuses it.
- **Fix.** The attempt is undone. A drop now ends without its shard only after [every front has a fence](databases-on-lost-shards.md) for that shard.
- **Failed attempts.** Repeating the drop when the shard returned erased the data, but the shard served until the catalog reached it. Ending drops only
  in a region that was created again still lost an insert when its former stores started. A sound fix must invalidate every front's route first.
- **Tests.** `test_cached_route_to_a_returned_shard_serves_no_dropped_database`,
  `no_front_uses_an_unlisted_shard_from_a_drop_until_the_shard_has_executed_it`, and the cases `lost_shards.cached_route_to_returned_shard` and `cached_route_to_forgotten_shard`.
