# A node that joined under a store's name disturbed that store's region

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** After a second region had added a `store-3` too, writes in the first timed out. A front of that name took
  the store's replicas down.
- **Cause.** A node's id is the hash of its name, which was checked only against the configuration file.
- **Fix.** Placement does not register a store whose name the topology lists in another region, and that store exits. A
  node refuses a front that has the name of a connected store.
- **Tests.** `maintenance.store_name_of_another_region`, `test_front_with_the_name_of_a_joined_store_is_refused`.
- **Cost.** A decommissioned store's name is free in other regions only once the catalog has recorded its removal.
- **Failed attempt.** The front was to exit at its first topology. It never received one, because its connections and the
  store's kept replacing each other.
- **Later.** [Two stores that join before the catalog has recorded either](one-store-name-in-two-regions.md).
