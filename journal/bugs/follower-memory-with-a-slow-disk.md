# A follower with a slow disk grew by 128 MiB per shard

- **Found by:** A model-run test of memory under disk faults.
- **Symptom:** With 16 shards, 35 MB/s of writes and a budget of 256 MiB, a store whose writes took 100 ms reached 1,517 MiB in 48 s. Its restart
  on a healthy disk reached 1,740 MiB. With stalled checkpoints, 0.4.0 reached 1,211 MiB in 32 s.
- **Cause:** The log writes in batches and kept up, but checkpoints did not, so the follower stopped applying. Unapplied entries stay in memory, and
  only those of one group were limited. The worker's total was measured only during a catch-up.
- **Fix:** The worker also measures the total at each heartbeat, and rejects appends above 128 MiB. A group with few unapplied entries is exempt, so
  that a damaged replica does not stop the others. The same load now takes 285 MiB, and the restart 327 MiB. Rejected without a trial: delaying every
  acknowledgement, which leaves a window of 8 MiB per group, and reading unapplied entries back from the log, which needs a second read path.
- **Test:** `tests/load/test_follower_memory.py`, and `bound_the_unapplied_entries_of_all_groups_together` in the replication crate.
- **Cost:** Such a follower falls behind sooner. It then counts as blocked, and catches up from its leaders' logs.
