# A move at a disputed time passed a day's lead to another region

**Found by** a model-run test of the fixes of wrong clocks. A neighbour on the target shard could then not be restored to the present.

**Cause.** The source skipped its check of the lead when it had no undisputed time.

**Fix.** It compares with the earlier clock, which may be the right one. A check at the target was proposed, but before `upgrade finalize` the target
has no response that names the cause, and the source would freeze writes for attempt after attempt.

**Test.** `test_inherited_leads.py::test_move_from_a_leading_shard_at_a_disputed_time`.

**Cost.** Moves also fail with 96 during a dispute in which the wrong clock is over 11 s behind.
