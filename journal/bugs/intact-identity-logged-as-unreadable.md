# Every restart logged the intact identity files as unreadable

**Found by.** A reading of a simulator log.

**Symptom.** Each worker of a restarted store warned twice: "file is unreadable", "the format version is 3, but this release reads 1". The test
that flips a bit in each kind of file waits for such a line, so it no longer showed that the damage was detected. No release has this.

**Cause.** The check for a directory of an early release read the identity with 1 as the highest version, and the reader logs every failure.

**Fix.** The check reads with the current version, and compares the version that it finds.

**Test.** `test_restart_on_intact_files_reports_no_corruption`.

**Cost.** None.
