# No shard reported the gap of a database that had arrived during an outage

- **Found by** a model-run test of the backup tools.
- **Symptom.** A database moved into a region whose archive was failing, and its shard changed its leader. Restores to the rest of the outage failed with 246.
  The state had been `failing`, which says that nothing is lost.
- **Cause.** Only the leader that activates a copy has the snapshot for its first base image. The next one takes a snapshot when uploads resume.
- **Fix.** While uploads fail, a leader compares the queued first images of arrived databases with its snapshots every 2 s. If one has none, the state is `gap`
  until an upload succeeds, and `archive_gaps_total` rises. That also covers revoked snapshots, and over 1,024 arrivals.
- **Test.** `test_failover_during_an_outage_reports_the_gap_of_an_arrival`.
- **Cost.** One read of at most 1,057 rows and their descriptors per shard and check, only during an outage. Each new leader counts the gap again.
- **Remains.** Those times cannot be restored, and the restore says so. Keeping them needs a replicated copy of each arrived database until the outage ends.
  `test_restore_the_times_after_a_move_and_a_failover_during_an_outage` shows it.
