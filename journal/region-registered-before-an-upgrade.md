# A region that was added before an upgrade refuses its first start after it

- **Found by** a model-run test of upgrades.
- **Symptom.** Its stores wait with "the region has held data".
- **Cause.** Earlier releases' catalog nodes did not record which regions had started, so the
  [guard against a second founding](second-founding.md) counts all of them.
- **Failed attempt.** Commit b224fcf let the founders proceed if the catalog's complete log of names had no database of the region. A
  model-run test of that change then founded a region a second time that had run without a database, and wrote to the second copy
  (`store_names.upgrade_of_unused_region_without_volumes`). It is reverted.
- **Open.** The old releases stored nothing that separates a region that never started from one that did. The changelog's upgrade steps now ask for a healthy cluster.
- **Test.** `maintenance.region_registered_before_upgrade`, an expected failure.
