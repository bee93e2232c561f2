# A region on a slow link did not serve again after a partition

**Found by.** A model-run test of regions.

**Symptom.** At 400 KB/s, a directory that lacked 6,000 revocations had received 84 MiB after 45 s, and applied nothing.

**Cause.** A pull of 1 MiB had a fixed timeout of 2 s and was resent after 1 s. The late response was discarded, and requested again. The fronts' polls of
other regions did the same with up to 4 MiB. All of it delayed the proofs and heartbeats on the same connections.

**Fix.** The timeout of a pull grows eightfold until a response fits, also for snapshots, a front's polls of other regions, the catalog's recovery and the merge of a diverged directory. Pulls and
large pushes use the bulk connections, in segments from cluster version 5, where a resend adds no second response. The catalog pushes at most 2 MiB of a
feed ahead of a directory. A proof carries 64 KiB of changes, proves nothing if more remain, and is polled again at once.

Halving the response, as first proposed, would stop at one batch, which can exceed 512 KiB.

**Test.** `test_region_serves_after_a_partition_on_a_slow_link`, `test_region_loads_large_schemas_on_a_very_slow_link` and `finish_every_pull_at_any_link_speed`.

**Cost.** A lost pull is repeated after 2 s instead of 1 s. A connection that acknowledges no segment of 64 KiB within 3 s is closed, so a link needs about
22 KB/s. A front's lookups in another region keep their timeout of 3 s.
