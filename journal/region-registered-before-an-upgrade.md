# A region that was added before an upgrade refuses its first start after it

- **Found by** a model-run test of upgrades.
- **Symptom.** Its stores wait with "the region has held data".
- **Cause.** Earlier releases' catalog nodes did not record which regions had started, so the
  [guard against a second founding](second-founding.md) counts all of them.
- **Open.** No fix was tried. The changelog's upgrade steps now ask for a healthy cluster.
- **Test.** `maintenance.region_registered_before_upgrade`, an expected failure.
