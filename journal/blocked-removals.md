# One failed removal kept other shards' data
A model-run test of the operator's tools found it. While one manifest could not be removed, no other removed replica was erased.

**Cause.** All removals of a worker completed in one order, although only those of one shard depend on each other.

**Fix.** The order is kept per shard. It costs nothing.

**Test.** `unremovable_manifest_delays_no_removal_of_another_shard`.
