# A region restore failed for good for a database that was moved and then dropped

**Found by.** A model-run review of the fixes of restores.

**Symptom.** The source region's restore reported the database as departed on every repetition, and so created the users without `autoCreateRegion`.

**Cause.** An archive of 0.4.0 does not list the others, and a drop that had expired from the target's archive left no stream.

**Fix.** `--other-archive` names an archive, because nothing in one of 0.4.0 can. `--omit-departed` accepts what no archive can explain.

**Test.** `test_region_restore_omits_a_moved_and_dropped_database`. It asserts the refusal without the option, and the success with it.

**Failed attempt.** A move counted as explained once another archive had expired past it. A model-run test showed that an unrelated expiry then hid a move to a
region without an archive, so that was undone (`test_region_restore_reports_a_departed_database_after_an_unrelated_expiry`).

**Cost.** The end of a stream does not name the move's target, so the operator must pass `--omit-departed` once the drop has expired.
