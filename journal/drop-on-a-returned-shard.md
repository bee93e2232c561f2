# A dropped database was never erased if its lost shard returned

- **Found by** a model-run check of [the fix for lost shards](databases-on-lost-shards.md), which caused it.
- **Symptom.** After an acknowledged drop, the shard's stores started again, and the region copied the documents to new stores.
- **Cause.** The catalog ended a deletion on a missing shard without a record.
- **Fix.** Each such deletion keeps a stored task, which is suspended until the region lists the shard again. Suspended tasks do not count towards
  the catalog's limit on operations, or a large lost shard would block all commands. A recovery withdraws one whose database has its name again.
- **Tests.** `repeat_a_drop_when_its_shard_returns`, and the cases `lost_shards.drop_before_lost_shard_returns` and `drop_on_forgotten_shard`.
- **Cost.** If the shard never returns, the catalog keeps one row per database, also in memory, and asks the region for its shards every second.
