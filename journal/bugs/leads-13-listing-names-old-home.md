# After a catalog loss, `listDatabases` named the old home

**Found by.** A model-run test of suspected bugs. The journal had noted it.

**Symptom.** The catalog lost its disks during a move. For 10 s the listing named the source, although the target served.

**Cause.** Only commands and `describeDatabase` confirmed a home.

**Fix.** A listing waits until the first pass of the scan for lost moves is applied. It does not wait for a silent shard: the source and the
target both know of a move, so one that responds suffices.

**Test.** `test_listing_after_the_catalog_has_lost_a_move`.

**Cost.** `listDatabases` waits 10 s after such a recovery and after each election during the scan, and 10 s longer beside a silent shard of
a reachable region.
