# A database on a lost shard could never be dropped or restored

**Found.** A model-run test of the operator's procedures. A region that had gained shards lost all its disks and was created
again with fewer. `restore --drop` then failed for 6 of 16 databases. So did a shard without a survivor after `--lost-nodes`.

**Cause.** A drop waits for the home to log it, and nothing declared a shard lost. The catalog also kept placing databases on
the former shards while the new region had none.

**Fix.** The catalog checks unanswered steps against the region's status. If all stores are up or decommissioned and the shard
is not listed, a deletion counts as done, and a creation is dropped after 60 s. An empty list of open shards replaces the old
one. A region gives up a data shard whose stores are all dead, decommissioned and named in some store's `--lost-nodes`. They
keep their replicas, and the shard is listed again if it gets a leader.

Decommissioning alone was rejected as the declaration: such stores may only be down for a while.

**Tests.** `tests/test_lost_shards.py`, the fault case `procedures.restore_of_lost_region`, two tests in
`crates/catalog/tests/simulation/lost_change_tests.rs`, and one of the planner.

**Cost.** One `describeRegion` a second while a region leaves a step unanswered.

**Remains.** Nothing creates a directory without a survivor again, so its region cannot create or drop databases. No fix was
tried. One test is expected to fail.
