# A start time from before `restore --drop` continued in the new database

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** The stream had neither `invalidate` nor 286, and a consumer's copy kept a document that the restore had removed.

**Cause.** The staged copy had recorded since before that time.

**Fix.** One log entry now gives a staged copy its name (`transaction/src/lifecycle/naming.rs`). A staged copy records no history, and no
history starts before that entry. Only marking a new start was rejected: a stream would get the staged inserts before its error.

**Test.** `test_start_time_before_a_restore_is_refused`.

**Cost.** `startAfter` the `invalidate` of a replaced database fails with 286. The two times come from different shards, so their clocks'
difference remains.
