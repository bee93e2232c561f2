# A restore took a full disk for an unknown outcome

- **Found by:** `test_restore_replaces_more_databases_than_the_free_space_holds`, after every refusal of a retryable write got `NoWritesPerformed`.
- **Symptom:** The restore failed with error 6 instead of [waiting for space](restore-on-small-disks.md).
- **Cause:** A front delivers its first write to a staged database twice, so it reports a refusal as an unknown outcome. Because of the
  label, the client then returned that error instead of its retry's 14031.
- **Fix:** The restore's inserts get the retry's refusal. If the first attempt was applied, a repetition fails with a duplicate key, and
  the copy is discarded.
- **Test:** The same one.
- **Cost:** None.
- **Later:** That duplicate key [failed a restore after a long overload](restore-repeated-an-applied-insert.md).
