# A bad disk stops a shard whose full stores have discarded their replicas

- **Found by:** A model-run batch of 4,000 simulator seeds, of which only seed 23288 failed. Not tried on real processes.
- **Symptom:** All five stores had full disks. Two discarded their replicas of one shard, and their snapshots failed. Then a bit
  flipped on a third store, and the shard never elected a leader again, although two replicas still had data.
- **Cause:** The fix for full disks lets a blocked follower discard an intact replica while a bare majority remains. Until it is
  rebuilt, it counts as a lost disk.
- **Status:** Open, and no fix has been tried. Allowing one discard at a time would protect five replicas, but not three. The
  earlier fix stays, because full disks alone deadlocked a region without it.
- **Test:** `recover_from_a_bad_disk_after_full_stores_have_discarded_replicas`, which is expected to fail.
