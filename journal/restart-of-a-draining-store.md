# A store that was being decommissioned could not restart if another region had its name

- **Found by** a model-run test of the [fix for equal store names](one-store-name-in-two-regions.md).
- **Symptom.** The store exited with "choose another --name" although it still voted. 6 of 8 databases stayed unavailable.
- **Cause.** The [check at a join](duplicate-node-names.md) exempts a store that its region's map lists. At a restart it ran on the
  cached topology, before the cached map was restored.
- **Fix.** The cached topology is not checked again.
- **Test.** `store_names.restart_during_decommissioning_with_reused_name`.
- **Cost.** None.
- **Not covered,** by reading. A store whose `cluster-view` file is damaged at that restart.
