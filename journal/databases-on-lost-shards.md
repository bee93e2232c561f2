# A database on a lost shard could never be dropped or restored

**Found.** A model-run test of the operator's procedures. A region that had gained shards lost all its disks and was created
again with fewer. `restore --drop` then failed for 6 of 16 databases. So did a shard without a survivor after `--lost-nodes`.

**Cause.** A drop waits for the home to log it, and nothing declared a shard lost. The catalog also kept placing databases on
the former shards while the new region had none.

**Failed attempt.** The catalog ended a deletion whose shard the region did not list. That lost a database in one simulator seed, through
a store's partial list, and then [lost writes when the shard returned](drop-on-a-returned-shard.md). It was undone.

**Kept.** An empty list of open shards replaces the old one. The scan for lost moves asks only the confirmed leader. A region gives up a data
shard whose stores are all dead, decommissioned and named in some store's `--lost-nodes`, and lists it again if it gets a leader.

**Open.** Such a database cannot be dropped or restored under its name. In a region that was created again, `--min-shards` first brings the
former shard numbers back. A creation just after the region's start can also be placed on a former shard; asking for the list more often did not
prevent that. Nothing creates a directory without a survivor again, so its region cannot create or drop databases. No fix was
tried for that: a new group would reuse the shard's id and terms, so an old replica that returned could pass for one of its own.

**Tests.** Expected failures in `tests/test_lost_shards.py` and `lost_change_tests.rs`, and the case `procedures.restore_of_lost_region`.
