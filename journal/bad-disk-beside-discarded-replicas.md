# A bad disk stops a shard whose full stores have discarded their replicas

- **Found by:** A model-run batch of 4,000 simulator seeds, of which only seed 23288 failed. Not tried on real processes.
- **Symptom:** All five stores had full disks. Two discarded their replicas of one shard, and their snapshots failed. Then a bit
  flipped on a third store, and the shard never elected a leader again, although two replicas still had data.
- **Cause:** A discarded replica forgot where its log had ended, so elections counted it as a lost disk. A grant also covered an index of
  up to 2 s earlier and never expired, so a replica could delete a commit that only the leader shared.
- **Fix:** The replica keeps its last position, also across restarts, and is no lost disk for a candidate whose log ends no earlier. A grant
  names a term and an index that a majority of the others holds, and is void for a longer log. The leader relies on no replica with a usable grant.
  Never discarding was not chosen: a disk without room for two copies could not replace an outdated one.
- **Cost:** Until it is rebuilt, the replica counts only toward a unanimous quorum, like a restarted one.
- **Tests:** `recover_from_an_empty_disk_beside_discarded_replicas`, `elect_no_replica_that_lacks_commits_of_a_discarded_replica`, and
  `rebuild/grants.rs`. Seed 23288 passes with the change to elections alone, which leaves its faults the same up to the flipped bit.
