# The upgrade step for a database that was dropped before the finalization failed

- **Found by** a model-run test that followed the upgrade steps on a cluster of 0.4.0.
- **Symptom.** The step said to pass the time in the 246 message of `undropDatabase` to a restore. `restore-database --at` refused
  `2027-01-10 20:18:06.028 +00:00:00` as invalid. In RFC 3339, that time failed with 26.
- **Cause.** The message used the `Display` form of a BSON date. Its time is that of the drop, at which the database did not exist.
- **Fix.** This message, and two of `restore --archive`, use RFC 3339. The step subtracts 1 ms.
- **Test.** `test_restore_a_database_that_was_dropped_before_the_finalization`.
- **Cost.** None.
