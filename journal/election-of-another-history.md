# One old disk made the two current catalog nodes exit after a restart of all three

- **Found by** a model-run check of the disk fixes.
- **Symptom.** The catalog had recovered on empty disks, and one node got its earlier disk back while all were down. It was elected, and
  the other two exited with a message that told the operator to empty them.
- **Cause.** A vote compares only terms and indexes, and the earlier history had the higher term.
- **Fix.** A vote carries the voter's last committed position and its history id. A winner whose log contradicts most voters' commits, without
  an override that explains it, exits instead and keeps its data.
- **Tests.** `elect_no_replica_whose_log_lacks_the_commits_of_a_restarted_majority`, and `tests/test_remounted_disks.py`.
- **Cost.** Three numbers per vote. The shard waits until that node runs on an empty disk, as it waits for every replica after a restart of all.
- **Not covered.** A candidate that has truncated its log beyond the voters' commits cannot compare them, and still wins.
