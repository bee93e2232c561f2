# A store that was being decommissioned could not restart if another region had its name

- **Found by** a model-run test of the [fix for equal store names](one-store-name-in-two-regions.md).
- **Symptom.** The store exited with "choose another --name" although it still voted. 6 of 8 databases stayed unavailable.
- **Cause.** The [check at a join](duplicate-node-names.md) exempts a store that its region's map lists. At a restart it ran on the
  cached topology, before the cached map was restored.
- **Fix.** The check is skipped if the cached map shows that the region still uses the store.
- **First attempt.** It skipped the check at every restart. In a model-run test, a drained store then kept running while its region
  had no quorum, and took databases of its namesake's region out of service.
- **Tests.** `store_names.restart_during_decommissioning_with_reused_name` and `stale_state.restart_beside_refused_store`.
- **Cost.** None.
- **Not covered,** by reading. A store whose `cluster-view` file is damaged at that restart.
