# The log for one failed store made the others refuse all writes

- **Found by:** A model-run test of disk faults on small disks.
- **Symptom:** Disks of 900 MiB held 9 MB of data, with 20 MB/s of overwrites. From 35 s after one store was killed, every write got 14031.
  One full or stalled disk did the same. A store that had discarded its replicas on a full disk refused their snapshots beside 225 MB of its own log,
  so after a restart of all stores the region was down for about 200 s.
- **Cause:** The log kept up to 1 GiB per thread for a lagging replica, or 8 GiB for one that replied, and gave that up only when it could not grow.
  Writes are refused earlier, at `storage.min_free_disk_bytes`, so only the log's maximum age of 210 s freed the space.
- **Fix:** With less than half of the margin for moves left, the log keeps two segments. A follower that has advanced in the last 6 s keeps its retention,
  because its rebuild would otherwise start again for as long as the load lasts. So do the entries of a replica without data or leader, which may be the only copy.
  Up to one segment of unapplied entries is copied to the end of the log.
- **Failed attempt:** Without the last step, the restarted region stayed down: replicas that waited for a snapshot held the log with their last, uncommitted entries.
- **Tests:** `tests/disks/test_retained_log_space.py`, and `release_the_log_of_a_failed_voter_near_the_reserve` and
  `release_the_log_behind_an_uncommitted_entry_near_the_reserve` in the replication crate.
- **Cost:** On such disks, a store that has missed over 32 MiB of a thread's log needs snapshots.
- **Open:** A follower that advances more slowly than the load can still make the others' logs reach their reserve.
