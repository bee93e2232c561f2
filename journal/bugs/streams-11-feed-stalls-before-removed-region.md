# A feed that started before a region's removal stalled

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** It returned neither an event nor an error.

**Cause.** Only a token named its regions. A barrier waited for its source in the removed region without end.

**Fix.** Each recording shard stores when it saw a further removed region, and refuses an earlier start of a feed of all regions with 286.

**Test.** `test_start_time_before_the_removal_of_a_region`.

**Cost.** One row per shard. A start time up to about a second after the removal, or before `upgrade finalize` in a cluster with an earlier
removal, fails too.
