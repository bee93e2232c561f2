# Replacing lost stores left most shards with one replica

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** After `--lost-nodes`, two new stores received four shards each and no more.
- **Cause:** A dead store stayed in each target as a learner. The map's voters change only without learners, so finished copies counted against
  `max_copies_per_store` for ever.
- **Fix:** Copies are counted from the voters that the leader reports. It costs nothing.
- **Tests:** `count_no_finished_copy_of_a_shard_whose_learner_is_lost`, and the case `replacement_of_lost_stores`.
