# A transaction waited 30 s for lost voters after a quorum override

- **Found by** `test_shards_wait_for_lost_stores_until_the_operator_overrides`, which failed about one run in four.
- **Symptom.** The first transaction after the override got 133, although the survivor led every shard.
- **Cause.** The claim began before placement had recorded the new voters. The survivor responded with the old map, and a voter that had
  responded got no resend. Only a result brings a front the new map, and no other store was left.
- **Wrong guess.** Learners on the lost stores seemed to keep the old voters in the map, but the store's map was current.
- **Fix.** After 400 ms a request is resent to the voters that have responded too.
- **Test.** That test, and `learn_the_new_voters_from_a_survivor_that_has_responded`.
- **Cost.** More messages for a request that is older than 400 ms.
