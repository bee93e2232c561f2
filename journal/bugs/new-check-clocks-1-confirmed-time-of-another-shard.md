# A TTL index deleted live documents by another shard's confirmed time

**Found by** a model-run test of the fixes of wrong clocks. It was a regression of those fixes. On 5 stores, a shard had one dead voter and a leader whose clock was a day ahead.
A store outside the shard was a day ahead too. All 10 documents that expired in an hour were deleted.

**Cause.** The confirmed time was one per worker, and the majority of any of its groups set it.

**Fix.** It is kept and relayed per shard. A key by the set of voters would have lost it when a dead voter is replaced.

**Tests.** `tests/replication/test_confirmed_time.py`, and `ignore_the_confirmed_time_of_another_group`.

**Cost.** One hash lookup per replication message and per reading of a shard's time. A worker reads its clocks up to ten times per second
for each shard, instead of once for all.
