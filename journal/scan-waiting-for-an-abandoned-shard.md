# Overridden shards never served again after another region gave up a new shard

**Found.** A model-run batch of the simulator with `OverrideStores,AddStore,CrashGroup,DecommissionStore,ConfigureRegion`: 1 of
700 seeds. Moves into the overridden region never ended.

**Cause.** The scan for lost moves listed a shard that had lost a founder. Its region then gave the shard up, but the scan kept
asking it, and confirmed no home in any other region.

**Fix.** The scan stops asking a silent shard that its region no longer lists.

**Tests.** `the_scan_does_not_wait_for_a_shard_that_its_region_has_given_up` in `crates/catalog`.

**Cost.** None.
