# A database cannot be dropped if its shard and the placement shard are lost

This bug is open. No fix was attempted.

- **Shown by** a model-run test of `--lost-nodes` with six stores and three replicas.
- **Symptom.** The three stores of the placement shard are lost, and they also hold all replicas of some data shards. After the other
  stores restart with `--lost-nodes`, `decommissionStore` fails, and each `dropDatabase` on such a data shard fails with 262.
- **Likely cause.** The catalog [fences a shard](databases-on-lost-shards.md) only once its region no longer lists it. That needs the
  placement shard, which, unlike the directory, is not created again.
- **Test.** `open_issues.drop_without_placement_shard`, an expected failure.
