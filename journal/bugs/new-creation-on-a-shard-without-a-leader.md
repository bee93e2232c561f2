# A new placement leader offered shards without a survivor for new databases

- **Found by** one failure of `test_region_creates_databases_after_its_directory_had_no_survivor[3-True]` in CI. About 180 reruns passed.
- **Symptom.** `createDatabase` timed out after 30 s, and the name stayed taken.
- **Cause.** For its first 2 s a placement leader assumed that every shard has a leader, and the catalog keeps that list for 2 s. The logs
  of the first failure are lost, so that this was its cause is an inference: the symptom and the timing match.
- **Wrong guess.** Creating databases right after the directory's return did not reproduce it in 14 runs, because that mostly takes longer than both periods.
- **Fix.** Only a reported leader opens a shard. While a report may still come, the list is empty, and the catalog waits and asks again.
- **Test.** `test_creations_after_an_election_of_placement_avoid_the_shards_without_a_survivor` failed 6 times of 6 before.
- **Cost.** After an election of the placement shard, creations and new moves into its region wait until all data shards have reported, for at most 2 s.
- **Open.** A creation between the loss and the first answer of the new leader can still choose a lost shard.
