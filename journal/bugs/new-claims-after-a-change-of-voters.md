# A claim failed when a voter died just after a change of voters

- **Found by** `test_store_joins_and_another_leaves_without_a_failed_command`, on a loaded machine.
- **Symptom.** One store was killed soon after another's decommission, and a transaction got 133 although its shard had a majority.
- **Cause,** by reading. The maps list the former voters until placement has a new leader. The new voter responded as a store outside the
  partition, which [ends the wait for the voters](k03-claims-without-their-voters.md) after 1 s.
- **Fix.** While the shard's target has a store that its voters lack, such a response does not count for the first 5 s.
- **Test.** `await_the_map_that_lists_a_new_voter_only_during_a_change`.
- **Cost.** If that shard has lost its majority, the error takes about 5 s longer.
