# A database restored from the archive recorded no change history

**Found by.** A model-run test of the backup tools, and one of change streams.

**Symptom.** Despite `changeStreamRetentionSeconds`, a stream from a time after the restore failed with 286.

**Cause.** The restore cleared the history's state, and only a changed definition started it.

**Fix.** One log entry now gives a staged copy its name (`transaction/src/lifecycle/naming.rs`). It starts the history if a collection
requires one. A maintenance step does the same for the databases that 0.4.0 has restored, at the latest with the daily sweep.

**Test.** `test_restored_database_records_its_change_history`, `test_retention_option_records_after_a_restore_from_the_archive`.

**Cost.** A maintenance step reads two options per collection.
