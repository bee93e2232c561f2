# A move at the start of an archive's outage left a gap

**Found by.** A model-run test of the backup tools.

**Symptom.** A restore to 15 s after the move failed with 246, although no shard had reported `gap`.

**Cause.** The snapshots of arrived databases were discarded after one failed upload, with the others of their batch. The next image had the
time of the outage's end.

**Fix.** They return to the head of their queue, and are uploaded after the next successful round.

**Test.** `test_restore_the_times_after_a_move_during_an_outage`.

**Cost.** Up to 32 more snapshots stay pinned during an outage, under the same memory budget as the others.
