# A lagging feed repeated more than 2 s of events

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** With 24 active shards, a resumed feed repeated 240 events that spanned 9 s.

**Cause.** The tokens within a batch had the checkpoint from before it.

**Fix.** The checkpoint also advances within a batch, once per 500 ms of event times.

**Test.** `test_resumed_feed_repeats_about_two_seconds`.

**Cost.** One pass over the cursor's shards per advance.
