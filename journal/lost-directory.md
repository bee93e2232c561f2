# A region without a replica of its directory could not create or drop databases

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** `--lost-nodes` left the placement shard a survivor, but the directory none. Commands on that region's databases failed
  indefinitely, and in a cluster of one region no front served.
- **Cause.** Placement created the directory only with the region.
- **Fix.** A directory is a copy of the catalog. Once all its stores are dead and newly named in `--lost-nodes`, placement assigns it to one store,
  which starts an empty group as if after a quorum override: its term is 2^20 higher, and it gives no revocation proof until the catalog has refilled it.
  Returning replicas are removed or rebuilt, and placement ignores their leader's reports. A flag that merely stayed among a store's arguments has no effect,
  because its nodes may have returned and now only be cut off.
- **Cost.** The heartbeat has a new field, within the unreleased node protocol. The directory returns only after `placement.dead_store_timeout_ms`.
  As with any override, lost stores that still run keep serving the fronts that reach only them.
- **Limit.** A store that has started again, even on an empty disk, is not dead. The operator must stop the directory's stores and declare them lost again.
- **Tests.** `test_region_creates_databases_after_its_directory_had_no_survivor` and `replace_a_directory_only_after_a_recent_declaration`.
