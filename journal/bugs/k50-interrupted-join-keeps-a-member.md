# An interrupted `join_family` kept a deleted member

- **Found by** a review of [an earlier fix](../drivers/bugs.md#pulsewell-kept-deleted-members-and-miscounted-streaks) of the example.
- **Symptom.** A deletion passed the family, the join added the member, and its process ended before it removed the member again.
- **Cause.** The join checked the profile after its last write.
- **Fix.** A removal increments the family's `removal_count`. The join reads it before it writes the profile, adds the member only if it is unchanged,
  and otherwise starts again.
- **Test.** `test_join_family_that_ends_after_its_last_write`.
- **Cost.** One more statement per join.
