# `eraseDatabase` skipped a former archive URL, and other erasures waited unreported

**Found by.** A review of the manual.

**Symptom.** After a change of the URL, or `--no-archive`, `restore --archive` still returned an erased database.

**Cause.** The catalog knew only the current archives.

**Fix.** It records the former ones, and `eraseDatabase` erases each. One that is inaccessible is listed in the reply and does not fail the
command, because a deleted bucket would otherwise fail every later erasure. They still do not expire: the manual has promised that, and they
may be the only backup of their period. No fix exists for a URL that 0.4.0 has replaced, which nothing records. Three waits remain, because
the holder cannot know that another copy exists: the spool before its upload, a feed without a quorum, and the complete copy at a move's
unreachable target. The last now shows in `storage_erasure_lag_seconds`, and the first in `archive_lag_seconds`.

**Test.** `test_erasure_reaches_former_archives`.

**Cost.** One catalog query per erasure, and up to 30 s for a former server that does not respond.

**Why no fix makes a former archive expire.**
1. The manual of 0.4.0 says of a stopped or replaced archive that its objects "neither expire nor are erased, and only `restore --archive` reads them"
   (`continuous-backup.md`, "Setup"). A program that follows a released manual must keep working.
2. Take the commands: start an archive, create a database, stop the archive, drop the database, and wait for six retentions. One program then needs the key
   to be gone (`test_dropped_database_leaves_a_stopped_archive`). Another restores the database, as that sentence allows
   (`test_stopped_archive_keeps_a_backup_beyond_the_retention`).
3. The cluster has the same inputs in both until the wait ends, so it passes at most one of the tests. The same holds for a drop before the stop, with `--at`,
   and for another URL. Expiring only the archives that are stopped after the upgrade does not help: the second program stops its own then.
4. A new option that requests the expiry would change the first program's commands, which can already call `eraseDatabase` or delete the directory.

So the choice is between the two programs. The second has the released promise, and failing it destroys a backup that may be the only one.
