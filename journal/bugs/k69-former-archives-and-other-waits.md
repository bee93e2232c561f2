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

**Why a former archive still does not expire.** The manual of 0.4.0 says of a stopped or replaced archive that its objects "neither expire nor are erased",
and that `restore --archive` reads them. Stopping is therefore the released way to keep a backup beyond the retention, and the upgrade steps name it as the way
to keep a removed region's. Every variant deletes something that such a program relies on: whole logs one retention after the stop, or only the databases
that were dropped before it, which `--at` restores. The cluster cannot tell that program from one that wants the deletion, and a deleted backup cannot be
recovered, while `eraseDatabase` already removes a name from it. `test_dropped_database_leaves_a_stopped_archive` shows the behavior.
