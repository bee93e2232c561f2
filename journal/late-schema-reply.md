# A front kept an outdated schema version

**Found.** A model-run test of the regions paused a front during its own `applySchema`. It then accepted writes that
violated a later version.

**Cause.** The front skipped the changes that it had missed and emptied its cache. The late reply then cached the old
version, and no further change replaced it.

**Fix.** A schema is cached only from the control feed and from lookups, which both have a position.

**Tests.** `a_late_reply_does_not_cache_a_version_that_skipped_changes_have_replaced` in
`crates/catalog/tests/simulation/schema_tests.rs`. Its first form passed without the fix, because the reply arrived
before the skip.

**Cost.** A front whose directory lags learns its own version no sooner than other fronts do.
