# A restore reported a duplicate key that its backup did not have

- **Found by:** A model-run review of the restore tool.
- **Symptom:** An insert was applied and lost its reply, and the front then refused inserts with 462 for 130 s. The restore failed with 11000
  on `_id`, and left no database.
- **Cause:** A session repeats an overloaded retry for 120 s and then [returns the refusal](restore-missed-the-refusal-of-a-retry.md). The restore
  repeated the batch under a new `txnNumber`.
- **Fix:** Repetitions after an overload keep the number. Only a refusal for a full disk takes a new one: the leader looks for the
  write's outcome record before it refuses for that reason.
- **Tests:** `repeat_an_insert_under_its_number_after_a_refused_retry`, and the fault case `leads.restore_with_lost_reply_and_sustained_overload`.
- **Cost:** None.
