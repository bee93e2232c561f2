# A region that was added before an upgrade refused its first start after it

- **Found by** a model-run test of upgrades.
- **Symptom.** Its stores waited with "the region has held data".
- **Cause.** Earlier releases' catalog nodes did not record which regions had started, so the
  [guard against a second founding](second-founding.md) counted all of them.
- **Fix.** A catalog node keeps those regions apart from the ones that have announced data. When a founder of one asks, the
  catalog's leader reads the whole names feed. The founder proceeds if no database has ever had its home in the region, and no
  move is unfinished.
- **Cost.** One more field in `store-reports`, and two in the reply to a founder. No release has the earlier forms.
- **Open.** The feed must be complete. It is trimmed in segments of 8,192 changes, so a cluster that had more changes of databases
  and users before the region was added still refuses, as does one with over 524,288 at the region's start. The old releases stored nothing else
  that separates a region that never started from one that did. The present routes would not do, because they omit a
  region's dropped and moved databases. The changelog's upgrade steps ask to start every added region first.
- **Tests.** `test_region_added_before_an_upgrade_is_founded_only_if_it_has_had_no_database`, and
  `maintenance.region_registered_before_upgrade`.
