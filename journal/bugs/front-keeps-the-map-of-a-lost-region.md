# A front keeps the map of a region that was created again

- **Status.** Fixed for a region that returns with the same shards and voters. Open for one that had grown.
- **Found by** a model-run test of the [copies at a change of voters](abort-lost-with-removed-voters.md).
- **Symptom.** After `hearthdb init --region`, transactions time out through each front that has kept running: all of that region's fronts,
  and those on its databases through the other regions' fronts. Commands outside a transaction work. A restart of the front ends it.
- **Cause.** A map's versions start at placement's term, and a new region's terms start again. If the lost region had had more elections,
  the router ignores every map of the new one. The front then counts no store:
  1. Its version is below `Partition::voters_version`. That check was new, so no release has this case.
  2. It names another partition for the session than the lost map does, because the lost region had gained shards.
- **Fix of the first case.** The front compares no versions of maps with different `bootstrap_id`.
- **Tests.** `test_commit_after_the_recreation_of_a_region` fails without the fix. `test_commit_after_the_recreation_of_a_grown_region`
  is an expected failure, whose case also fails before the copies. The first case passes without the elections.
- **What remains.** The router must replace the map. A different `bootstrap_id` does not say which map is newer, because stores of the lost
  region can return beside the new one. The catalog would have to name the current id.
- **Cost.** Until it has the new map, the front also counts a voter that knows only former voters.
