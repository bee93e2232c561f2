# The copy of a blocked move kept deleted values

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** while a move waited for disk space, a deleted and compacted document stayed in the target region's files.
- **Cause:** only the first part of a later attempt replaces a failed attempt's copy, and the target answered that part with
  `Busy`. The copy itself occupied the missing space.
- **Fix:** `store_part` deletes the unprepared copy of a lower attempt before it answers `Busy`.
- **Test:** `delete_the_copy_of_a_failed_attempt_without_room_for_the_next` in crates/transaction/tests/leader/moves/overrides.rs.
- **Cost:** a move that does not fit copies its first part of the data again in later attempts, until it is cancelled.
- **Limits:** the deletion follows `compact` by the move's backoff, up to 8 s. A move of which no part reaches the target
  has [its own fix](deleted-values-in-a-stalled-move.md).
