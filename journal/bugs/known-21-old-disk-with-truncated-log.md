# An old disk with a truncated log won the election against the current nodes

**Found by.** A model's reading of the fix for an old disk with a higher term.

**Symptom.** In the replication tests, after a restart of all three replicas, the earlier history's snapshot replaced the commits of the other two.

**Cause.** A candidate compared the commits of its voters only with the entries that it still had.

**Fix.** It also compares them with its log's base, which tells the terms and the history id since the last change of the membership or a registration.

**Test.** `elect_no_replica_whose_log_lacks_the_commits_of_a_restarted_majority`, with a first history of 1,000 entries.

**Cost.** None.

**Second fix.** Commits before that last change could not be told from those of a majority on old disks of the same history, so the candidate still won.
From cluster version 5 on, a group's first entry has a random founding id. It is stored as the registration of a reserved node id, so
no stored format changes. A voter sends the id at its commit with its vote, and a candidate with another id or none lacks that voter's commits.
Rejected: starting a recreated catalog at a term from the wall clock, because terms have 28 bits, and a large step means a quorum override.

**Its tests.** `elect_no_replica_of_another_history_whose_truncated_log_has_a_late_restart`, `test_old_catalog_disk_with_a_truncated_restart`.

**Its cost.** One registration in each membership, and one message variant. A catalog that was created again before `upgrade finalize` has no id.

**Review by a second model.** The case before `upgrade finalize` has no attempt or argument. Left to try: a leader adds a founding id to a group without one
once cluster version 5 is active, which would leave only the restarts that precede the finalization.
