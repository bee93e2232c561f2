# A dropped user's `restoreDatabase` replaced the live database

**Found by.** A model-run test of access control.

**Symptom.** The object storage stalled for 14 s. The restore then ran for a user that had been dropped 13 s earlier, and an acknowledged
insert was lost.

**Cause.** The steps of a control command checked only that the client was still connected.

**Fix.** One function, `check_next_step`, checks the connection and the credential before each catalog command, each step of a fill, an
erasure of keys, a change of placement and a finalization.

**Test.** `test_restore_of_a_dropped_user_replaces_nothing`.

**Cost.** A step that is more than 1.5 s after its request fails on a front without a revocation proof.
