# After the loss of a region and the catalog, `restore --drop` failed for 4 minutes

**Found by.** A model-run test of the operator's tools.

**Symptom.** Each database on a shard that the new region lacked failed with 262.

**Cause.** `describeDatabase` waited for the lost shard to confirm the home.

**Fix.** A home that its region does not list, or whose stores are all decommissioned, counts as confirmed once the first pass has read the
other shards. That pass finds any copy that has left it.

**A second bug.** With that fix, the read after the restore failed in one of two runs. By the code, a front whose directory lagged still
routed to the fenced shard, and took the directory's unchanged route as final. It now asks the catalog about a route to a fenced shard.

**Test.** `test_restore_of_database_on_unlisted_shard`, and `a_route_to_a_fenced_shard_is_refreshed_beside_a_lagging_directory`.

**Cost.** A request for a database on a fenced shard fails only after a lookup in the catalog.
