# `configure-region --min-shards 10000` stopped the region

**Found by.** Model-run tests of the operator's tools and of the limits.

**Symptom.** All stores spun, and a restart did not help. With 150,000 sessions, 250 new shards took a store from 55 to 1,291 MiB.

**Cause.** For each page of a copy, the session registry searched all partitions and advanced all recoveries, which resent every request older than 90 ms.
Each new partition also copied its parent's whole table, and placement added all shards at once.

**Fix.** A page advances only its own recovery, which an index finds. The interval of resends grows with the running recoveries. A copy has only the sessions of the
partition and its descendants. Placement forms at most 128 shards per store thread at a time.
A thread handed back ten leaders a second, so 10,000 shards were not healthy 90 s after a restart. It now drains one more shard at a time per 128 replicas.

A first version doubled the interval with each resend. A single slow copy then missed the 2 s for which fronts await it (`await_the_slow_copy_of_a_new_shard`).

**Test.** `test_region_serves_after_adding_shards` and `test_region_serves_after_growth_to_many_shards`.

**Cost.** One message variant from cluster version 5. Before that, the source sends its whole table and the receiver filters it.
