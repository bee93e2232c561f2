# The log kept dropped data after a backward clock step and a restart

**Found by** a review, and then a model-run test: with a dead peer and a clock 20 s behind, an erasure took 48 s of a deadline of 40 s.

**Cause.** After a restart, a log segment's age came from the wall clock.

**Fix.** An inherited segment expires one rotation interval after the start, unless the time that a majority has confirmed shows that it is younger. New segments store
at most that time. Our first version expired all inherited segments, and failed `keep_young_entries_for_a_lagging_replica_across_a_restart`.

**Test.** `test_erasure_after_a_backward_step_and_a_restart`.

**Cost.** A store that agrees with no peer for 30 s after its start deletes its earlier entries, so a lagging peer may need a snapshot.
