# `compact` waited for a shard of a removed region

**Found by.** A model-run test of the erasure on former shards, which had caused it.

**Symptom.** `compact` timed out within 300 s of a move out of a region that was then removed.

**Cause.** `RemoteErasures` repeated its request until the erasure deadline, whatever the topology.

**Fix.** It forgets the shards of removed regions before each round of requests. The timeout for an unreachable former shard still names
the database's home, because the front does not know what the home awaits.

**Test.** `tests/streams/test_compact_after_region_removal.py`.

**Cost.** None.
