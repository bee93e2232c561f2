# A new voter could miss the claim of a store that had joined and left between two maps

- **Found by** a model-run reading of the session registry. It was a known issue without a test.
- **Symptom.** In a scripted test, a transaction committed after another front had registered its abort at a majority.
- **Cause.** A new voter took copies from most of the former voters for complete. A membership that it had never seen could have
  a majority outside those.
- **Fix.** Those copies count only if the shard's entry is at most one version newer than the store's previous map, since a store
  needs one version to join and another to leave. Otherwise the new voter needs most of the other current voters.
- **Not built.** A count of membership changes in `ShardRecord` would be exact, and would change every message with a map.
- **Test.** `never_commit_after_an_abort_at_a_voter_that_has_joined_and_left_between_two_maps`. The expected cost did not show in
  `test_claims_outlast_new_shards_and_voters`, which passed 24 of 24 runs under load.
- **Cost.** By reading, after a skipped version and with a second voter that is down or also new, the partition's open transactions
  can get 251 at their commit.
