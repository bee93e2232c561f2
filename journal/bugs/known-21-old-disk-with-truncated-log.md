# An old disk with a truncated log won the election against the current nodes

**Found by.** A model's reading of the fix for an old disk with a higher term.

**Symptom.** In the replication tests, after a restart of all three replicas, the earlier history's snapshot replaced the commits of the other two.

**Cause.** A candidate compared the commits of its voters only with the entries that it still had.

**Fix.** It also compares them with its log's base, which tells the terms and the history id since the last change of the membership or a registration.

**Test.** `elect_no_replica_whose_log_lacks_the_commits_of_a_restarted_majority`, with a first history of 1,000 entries.

**Cost.** None. Commits before that last change cannot be told from those of a majority on old disks of the same history, so the candidate still wins. That needs a
stored id of the group's founding. `test_old_catalog_disk_with_a_truncated_restart` shows it.
