# A decommissioned voter stayed unready, and blamed the firewall

**Found by.** The simulator, in 1 of 1,000 seeds (seed 246 on 2331b4c4).

**Symptom.** After a quorum override, a store became a voter and was then decommissioned. It stayed unready with "the region's fronts
reach other stores, but none reaches" it, although the fronts' probes arrived. No release has this.

**Cause.** Fronts send heartbeats to the replicas that the region's map lists, but stores sent their notices of heartbeats to the voters of
their groups. The map lists a shard's target and its last membership without learners. The lost stores stayed learners, so the map never
listed the new voter once it had left the target.

**Fix.** A worker counts notices only while the map lists it. Fronts and stores derive that list with one function.

**Rejected.** Heartbeats to every store of the map: it keeps the records of removed stores, so fronts would connect to their addresses for ever.

**Test.** `expect_no_heartbeat_for_a_replica_that_the_map_omits`.

**Cost.** One pass over the map's shards per notice, of which a worker receives up to two per second from each peer.
