# A stream with a slow pipeline never passed a backlog

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** With 3 ms per event and 4,000 excluded events, the stream failed with 133 on a healthy shard.

**Cause.** Only bytes bounded a batch, and the front abandoned each read after 4.9 s.

**Fix.** A batch ends after 100 ms of estimated work, and at least one event.

**Test.** `test_slow_pipeline_passes_a_backlog`.

**Cost.** One addition per report of work.
