# A shard that was added after a quorum override cost 30 MB per thread

**Found by.** A model-run test of recovery.

**Symptom.** Each store and front thread grew by 30 to 60 MB.

**Cause.** Such a shard has an index of about 500,000, and the session registry kept its partitions in a vector by index.

**Fix.** They are in a hash map. Such a partition also owns almost no sessions, but took an equal share of the thread's records from the others. The shares
now follow the shares of the keys.

**Test.** `test_memory_of_shards_added_after_override` and `keep_the_claims_beside_shards_with_sparse_indexes`.

**Cost.** A hash lookup per level of the tree, in place of an array access, to find a session's partition.
