# A region restore to a time in a gap exited with 0, without the databases of that time

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A database was created and dropped while its shard's spool was discarded, or while the archive was stopped. `restore --archive --at` a time of its life
  restored nothing and reported no failure, unless the shard had another archived database.
- **Cause.** Only the streams on either side of a gap showed it, and such a database has none.
- **Fix.** Until its scan has ended, a log that replaces another stores the object `gap`: the previous head's watermark and its own. A restore of all databases to a time between them fails.
- **Rejected.** Deriving the gap from the closed logs: no object had the time at which the successor was complete.
- **Test.** `tests/archive/test_region_restore_gaps.py`.
- **Cost.** Up to two reads and one write per round of a scan, and one read per log in a region restore. The gaps that 0.4.0 has ended are not recorded.
