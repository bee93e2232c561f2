# After the loss of a region and the catalog, `restore --drop` failed for 4 minutes

**Found by.** A model-run test of the operator's tools.

**Symptom.** Each database on a shard that the new region lacked failed with 262.

**Cause.** `describeDatabase` waited for the lost shard to confirm the home.

**Fix.** A home that its region does not list, or whose stores are all decommissioned, counts as confirmed once the first pass has read the
other shards. That pass finds any copy that has left it.

**Test.** `test_restore_of_database_on_unlisted_shard`.

**Cost.** None.
