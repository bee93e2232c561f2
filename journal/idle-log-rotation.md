# An idle log kept rotating recycled segments

**Found.** A model-run test of the log's erasure saw syncs in an idle log.

**Cause.** A recycled segment got an `expiry_time` for its stale tail and kept it after the tail's erasure. Recycled again, it
counted as stale and caused the next rotation.

**Fix.** A segment that received no entry data loses its `expiry_time` when it is retired. The pool recycles a file only after
the erasure of its tail, so such a file holds nothing to erase.

**Test.** `stop_rotating_recycled_segments_in_an_idle_log`, which also checks the erasure.
