# Voters waited for each other's copies before `upgrade finalize`

- **Found by** a model-run test of the [copies at a change of voters](abort-lost-with-removed-voters.md). No release has it.
- **Symptom.** Below cluster version 5, adding or decommissioning a store held claims for 5 s, and then failed them with 251, without any
  fault. Each of 4 runs with 36 clients had 4 to 8 such errors, three of them beside stores of 0.4.0. The build before the copies had none.
- **Cause.** A store skips map versions whenever one record changes twice between two heartbeats, so most changes of several shards skip some.
  Below version 5 it then accepts only full copies of the current voters. The voters that stayed did so too, and gave none until their own had ended.
- **Fix.** Below version 5, a voter that stays ignores skipped maps, and copies from most of the former voters.
- **Tests.** `keep_the_coverage_after_a_skipped_map_version_below_cluster_version_5`. Four runs of the load had no such error.
- **Cost.** Below version 5, such a voter lacks the records of a membership that it has skipped, as in 0.4.0. The registry's model
  therefore gives it every map below that version.
