# A damaged replica stopped the erasure of the other shards of its thread

**Found by.** A model-run test of storage and replication.

**Symptom.** Beside a dead store, a dropped database of an intact shard stayed in the store's log, which also grew without a bound.

**Cause.** The replica got no grant for a rebuild without a majority of others, and wrote no checkpoint, so no segment of the shared log was
released.

**Fix.** After 3 s without a grant the leader sends a snapshot, which replaces the data and keeps the log. The replica continues to append
and vote, but stops applying, because it cannot install a snapshot that precedes its applied index. Rejected: copying its entries forward,
which must be one frame, and grows until the third store returns. Without an intact leader, or without space for the second copy, the log
still stays, because those entries may be the last copy. `storage_erasure_lag_seconds` now reports the log and the damaged replica.

**Test.** `test_erasure_beside_damaged_replica`.

**Cost.** If the shard takes over 64 MiB of writes during the copy while the third store is down, its commits wait for the installation.
