# Two regions registered one store name

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A `store-3` joined each of two regions during a catalog pause, and writes in both failed from then on. A
  decommissioned store that restarted after another region had reused its name caused elections there.
- **Cause.** A node's id is the hash of its name, so the two stores received each other's messages and replaced each other's
  connections. The [check at a join](duplicate-node-names.md) reads the topology, which learns of a store seconds later, and it
  exempts registered stores.
- **Fix.** Once the topology lists a name in two regions, the later region decommissions its store, under the usual rule that
  enough stores remain. Placement refuses a decommissioned store whose name another region uses, once no shard lists it, and
  that store exits. A node keeps one address per name and region and tries each, so it reaches the store that remains.
- **Cost.** The two stores disturb each other until one has exited, and again briefly at each restart of the refused one. A dead
  store that is not decommissioned also counts as the name's owner: in a model-run test, an upgrade therefore decommissioned a
  healthy store of a later region.
- **Tests.** `admin_tools.concurrent_stores_with_one_name` and `admin_tools.decommissioned_store_with_reused_name`; two in
  `placement`'s `service/tests.rs`; `reach_a_store_whose_name_was_last_registered_in_another_region` in `runtime`.
- **Rejected,** by reading. An immediate exit can take a shard's quorum away. A reservation of the name in the catalog would
  keep a region from adding a store while the catalog is unreachable.
- **Not covered,** by reading. If the later region has too few stores without its own, the operator must remove one of the two.
