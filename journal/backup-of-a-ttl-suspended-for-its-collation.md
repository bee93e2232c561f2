# A restored backup activated a TTL that was suspended for its collation

- **Found by:** A model-run check of the [suspension after a restore](backup-of-a-stale-collation.md).
- **Symptom:** The restore of a backup from the time of a suspension exited with 0, and the TTL deleted 100 of 100 documents.
- **Cause:** The backup had the TTL's duration, but not its suspension.
- **Fix:** The listing for a backup has `isTtlSuspended`, the restore always sends such an index, and `restoreCollection` stores the flag. The
  first adoption keeps it for a declared TTL that matches the same documents. A restore without the schema removes the TTL with a warning,
  because no adoption would resume it.
- **Tests:** `keep_a_ttl_suspended_in_a_restored_backup`, and the fault cases `suspended_ttls.backup_of_suspended_ttl*`.
- **Cost:** One optional field in the backup. If the restored database adopts its schema at the first attempt, the TTL stays suspended until the
  next version, also if the original database has resumed it since the backup.
