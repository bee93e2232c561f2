# A region restore succeeded without a database whose name was taken

**Found by.** A model-run test of `--take-over`.

**Symptom.** The target archived to the URL of a lost cluster, and had created an empty database under one of its names. The restore skipped
that name and exited with 0. After a drop of the new database it omitted the name.

**Cause.** The new database was the name's latest in the archive, so it counted as the archived database itself.

**Fix.** The name fails if a lost stream precedes only databases that the target has created and not restored. The message has the `--at`
that restores the lost one. Rejected: restoring it without that, because the new database may be the intended one.

**Test.** `tests/archive/test_successor_clusters.py::test_region_restore_reports_a_name_that_was_created_again`.

**Cost.** A name that was created again on purpose fails in each later region restore that finds it live or dropped.

**Second fix.** A dropped one was still omitted if it was older than the archive's setup or had arrived by a move, because the archive did not show
whether it was a restored one. The base image of such a stream now comes with the empty object `restored` if the database has the row of its source, and a
name without that proof fails. `test_region_restore_reports_a_name_that_was_created_before_the_archive` shows it. A database that was
restored from a file before the setup, or dropped before its first base image, also fails.
