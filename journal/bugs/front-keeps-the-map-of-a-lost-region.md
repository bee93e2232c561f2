# A front keeps a map whose version placement has lost

- **Status.** Fixed, except for the case under "What remains".
- **Found by** model-run tests of the [copies at a change of voters](abort-lost-with-removed-voters.md).
- **Symptom.** After `hearthdb init --region`, or after all stores of a region have restarted on old disks, transactions time out through each
  front that has kept running: all of that region's fronts, and those on its databases through the other regions' fronts. Commands outside
  a transaction work. A restart of the front ends it.
- **Cause.** A map's versions start at placement's term. A new region's terms start again, and old disks repeat them. If the lost history had
  had more elections, the router ignores every later map. A quorum override is not affected, because its term jumps. The front then counts no store:
  1. Its version is below `Partition::voters_version`. That check was new, so no release has this case. After a restore, it needs a front
     that has not seen the same voters in a map as old as the disks.
  2. It names another partition for the session than the lost map does, because the region had gained shards.
- **Fix.** A store remembers the higher versions that requests name. If placement then confirms the store's own map for 3 s, twice as long as
  a deposed leader can, the version is [lost](../../crates/session-registry/src/lost_versions.rs). The store's results then carry its whole map,
  which replaces only a map with exactly that version. No encoding has changed, and a front of 0.4.0 ignores the replacement.
  Until then, the front compares no versions of maps with different `bootstrap_id`.
- **Rejected.** Counting voters with an older map after a timeout: while placement is down, that loses aborts again, and it leaves the second case.
- **Tests.** `test_commit_after_the_restore_of_all_disks_of_a_region` and `test_commit_after_the_recreation_of_a_grown_region` fail without the
  replacement. `test_commit_after_the_recreation_of_a_region` failed before the comparison of `bootstrap_id`.
- **What remains.** A front notices nothing if the new history reaches its version within the same term before the replacement. It then keeps
  the lost records that the new history has not changed since that version, until placement's next election. Not reproduced, and no test has this case.
- **Cost.** After a restore, transactions through such a front worked after 5 s, and at once before the check of versions. A front of 0.4.0 gets
  the whole map with each batch of results until its restart. Until the replacement in a new region, a front also counts a voter that knows only former voters.
