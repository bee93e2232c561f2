# `--lost-nodes` acted at every start
A model-run test of operations found it. The flag stayed in the unit's arguments after a recovery. At a later power loss that store
started first, overrode the quorum again, and the two replicas with the newest commit were discarded.

**Cause.** Nothing recorded that the declaration had been carried out.

**Fix.** The file `lost-nodes` holds the names, and the shards that have not recovered since. Only those are overridden, so an
interrupted override can be repeated. Without the file, as after an upgrade, no shard is overridden. The first version
exempted only shards with a recorded override, and a model-run test of upgrades lost commits: 0.1.0 records none, nor do later shards.

The simulator showed that a shard can also recover without an override and need one after the next restart. So it stays eligible
while a minority of its voters is declared lost and none of those has started again.

A second model-run test kept the flag on the only founder of a region that had grown to three stores. The founder started first
on an empty disk and created the region again, because the disk had held the only record that the flag was spent. The catalog nodes now
record the names with which each store has held data, and an empty founder ignores the same names. The case is `empty_founder_with_stale_lost_nodes`.

**Cost.** Declaring the same nodes lost a second time needs one start without the flag in between.

**Tests.** `tests/test_repeated_override.py` and `test_empty_founder_ignores_lost_nodes_with_which_it_has_run_before`.
