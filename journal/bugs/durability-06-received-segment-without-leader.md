# A restarted store without a leader kept a dropped database's received segments

**Found by.** A model-run test of storage and replication.

**Symptom.** The whole segment of a move remained after three deadlines.

**Cause.** A start could not tell a file that a checkpoint had replaced from one whose entry may still come.

**Fix.** The manifest lists the replaced ones while their files exist, and a start deletes them. Any other file still waits for a leader, as
does one that was replaced before cluster version 5, and `storage_erasure_lag_seconds` now reports that wait.

**Test.** `test_erasure_of_received_segment_without_leader`, `delete_an_obsolete_segment_after_a_restart_without_a_leader`.

**Cost.** Manifest format 3 while that list is not empty, and a directory listing per checkpoint then. After a restart, a lagging replica
cannot fetch those files from this one.
