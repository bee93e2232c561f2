# A caught-up stream from a start time got 286 at a drop

**Found by** a model-run test of change streams. It expected `drop`, `dropDatabase` and `invalidate`.

**Cause.** Until it has read a commit, such a stream's position is its start time, which never equals the end of the history.

**Fix.** A position that a batch has verified, and that follows the last commit, counts as caught up. Moving the position to the head instead would
return events before a start time that lies in the future.

**Test.** `test_stream_without_unread_events_is_invalidated_by_a_drop`.

**Cost.** None.
