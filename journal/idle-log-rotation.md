# An idle log keeps rotating recycled segments

**Found.** A model-run test of the log's erasure saw syncs in an idle log. 0e63468 has the bug too.

**Cause.** By the code, a recycled segment gets an `expiry_time` for its stale tail and keeps it after the tail's erasure.
Recycled again, it counts as stale and causes the next rotation.

**Open.** Untried: clear `expiry_time` on retiring a segment that received no entry data.

**Test.** `stop_rotating_recycled_segments_in_an_idle_log`, an expected failure.
