# A store that received no entries was ready, however far behind

- **Found by:** A model-run test of a follower with a slow disk under load.
- **Symptom:** `/ready` answered 200 in 10 of 12 samples while eight shards showed that store as `blocked`, and throughout a wait for a snapshot.
  `check-stop` refused correctly, but a rolling restart that waits for `/ready` would have stopped those shards.
- **Cause:** Only an accepted append marked a worker as behind. It accepts none while its unapplied entries are at their limit, or while it needs a snapshot.
- **Fix:** A voter also counts as behind while every heartbeat names a commit beyond its log. Rejected: marking it in the replies to its leaders too,
  which would make moves wait for a snapshot in another shard.
- **Tests:** `tests/cli/test_lagging_readiness.py`, and `report_the_lag_of_a_follower_that_receives_no_entries` in the replication crate.
- **Cost:** One pass over a worker's groups every 100 ms.
