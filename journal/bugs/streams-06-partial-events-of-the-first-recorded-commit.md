# The commit that started the recording had only part of its events

**Found by** a model-run test of change streams. A transaction inserted A, created a collection with images, and inserted B. A stream from an earlier time returned only B.

**Cause.** The history's `previous_time` was that of the previous commit, although this one had unrecorded writes too.

**Fix.** If an earlier statement of the commit has written, `previous_time` is the commit's own time, so such a stream fails with 286. A schema's adoption starts
the recording before it defines its first collection, and so has all its events.

**Tests.** `test_transaction_that_starts_recording_has_all_its_events`, `test_adoption_that_starts_recording_has_all_its_events`.

**Cost.** None.
