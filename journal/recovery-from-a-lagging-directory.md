# Open: a recovery from a lagging directory revives a dropped user

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Regions 1 and 2 acknowledge a `createUser` and a `dropUser` that region 3 misses. Region 1 and the catalog lose
their disks while region 2 is unreachable. The new user is lost, and the dropped one works until region 2 returns.

**Cause.** The recreated directory counts toward the catalog's majority once it has copied region 3.

**Failed attempt.** After an evident loss, a directory that had reported an empty feed did not count. That fixed the Rust test
below, but failed three others, because the catalog then never serves until region 2 returns or is created again. It is also
incomplete: a leader whose first claim follows the copy never sees the empty feed, so `ClaimReport` would need a new field.

No rule can both serve and be safe here. The reachable nodes are in the same state as in a run without the two commands, in
which region 3 is current and `a_recreated_directory_counts_once_it_has_copied_the_surviving_one` requires the catalog to
serve. A fix must give up that recovery.

**Tests,** both expected to fail: `a_dropped_user_stays_dropped_after_a_recovery_from_a_lagging_directory`, which CI runs, and
`empty_directories.users_after_copy_of_lagging_directory`.
