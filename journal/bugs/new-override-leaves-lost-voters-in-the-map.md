# After an override, no transaction started

- **Found by** two existing tests, after the fix of [claims without their voters](k03-claims-without-their-voters.md).
- **Symptom.** After `override-quorum` with two lost stores of three, every first statement failed with 133 after 30 s, until the stores returned or were replaced.
- **Cause.** The survivor adds the lost stores again as learners at once, and placement records only a membership without learners. So the map kept the three
  former voters, of which a claim needs a majority. The substitutes that this fix removed had hidden that.
- **Fix.** A leader adds no learner while the map lists a voter that has left, and removes the silent ones. The first version lacked the removal, and a
  model-run test then showed the same outage for a shard that had a learner on a lost store.
- **Test.** `test_overridden_shards_follow_the_catalog`, `test_shards_wait_for_lost_stores_until_the_operator_overrides`.
- **Cost.** A membership change that follows a removal waits for one round of placement.
