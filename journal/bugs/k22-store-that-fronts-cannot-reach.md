# A store that fronts could not reach stayed ready and kept its leaders

**Found by.** A model's review of the documented limits.

**Symptom.** A firewall blocked the fronts from one store. Its shards' databases were unavailable, while `/ready` succeeded.

**Cause.** One accepted connection from any node counted as reachable, for good.

**Fix.** Each front sends a heartbeat per second to its region's stores, and those tell their peers. A store that hears for 6 s of
heartbeats but receives none is not ready, and hands over its leaders.

**Rejected.** Obeying one front's report of a silent store: a front with a broken network would make healthy stores unready.

**Remains.** A store that only some fronts, or only other regions, cannot reach keeps its leaders.

**Test.** `test_store_that_fronts_cannot_reach_hands_over_its_leaders`.

**Cost.** Two message variants, from cluster version 5. Each worker of a store receives one small message per second from each front, and up
to two from each peer.
