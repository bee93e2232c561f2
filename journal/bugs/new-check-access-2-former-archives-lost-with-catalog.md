# After a loss of the catalog, `eraseDatabase` skipped the former archives

**Found by.** A model-run test of the unreleased erasure in former archives.

**Symptom.** The reply listed no failure, and `restore --archive` returned the database from a former URL.

**Cause.** The list was a row of the catalog's metadata, which the directories do not copy.

**Fix.** It is the entry `FormerArchives` of the control feed.

**Test.** `tests/archive/test_former_archive_after_catalog_loss.py`.

**Cost.** The entry needs cluster version 5, so an archive that is stopped or replaced before `upgrade finalize` is not recorded.
