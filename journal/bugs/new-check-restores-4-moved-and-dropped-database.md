# A region restore failed for good for a database that was moved and then dropped

**Found by.** A model-run review of the fixes of restores.

**Symptom.** The source region's restore reported the database as departed on every repetition, and so created the users without `autoCreateRegion`.

**Cause.** An archive of 0.4.0 does not list the others, and a drop that had expired from the target's archive left no stream.

**Fix.** A move counts as explained if another archive has expired streams that ended later, and every further one is complete beyond the move.
`--other-archive` names an archive, because nothing in one of 0.4.0 can. `--omit-departed` accepts what no archive can explain.

**Test.** `test_region_restore_omits_a_moved_and_dropped_database`. For 0.4.0 it asserts the refusal without the option, and the success with it.

**Cost.** The end of a stream does not name the move's target. So a database that moved to a region without an archive is no longer reported once the others
have expired past its move.
