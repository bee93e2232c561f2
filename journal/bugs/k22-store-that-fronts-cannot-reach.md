# A store that fronts could not reach stayed ready and kept its leaders

**Found by.** A model's review of the documented limits.

**Symptom.** A firewall blocked the fronts from one store. Its shards' databases were unavailable, while `/ready` succeeded.

**Cause.** One accepted connection from any node counted as reachable, for good.

**Fix.** Each front sends a heartbeat per second to its region's stores, and those tell their peers. A store that hears for 6 s of
heartbeats but receives none is not ready, and hands over its leaders.

**Rejected.** Obeying one front's report of a silent store: a front with a broken network would make healthy stores unready.

**Second fix.** The notices list the fronts. A store that for 6 s misses a front which reaches a majority of it and its peers hands over its leaders. It
stays ready, and a front that reaches only a minority moves nothing. If every store misses some front, none has a successor, and the leaders stay.

**Remains.** A store that only other regions cannot reach keeps its leaders. So does one that a front misses while a second of three stores is down.

**Test.** `test_store_that_fronts_cannot_reach_hands_over_its_leaders` and `test_store_that_one_front_cannot_reach_hands_over_its_leaders`.

**Cost.** Two message variants, from cluster version 5. Each worker of a store receives one small message per second from each front, and up
to two from each peer, with up to 10 bytes per front.
