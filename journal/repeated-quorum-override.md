# `--lost-nodes` acted at every start
A model-run test of operations found it. The flag stayed in the unit's arguments after a recovery. At a later power loss that store
started first, overrode the quorum again, and the two replicas with the newest commit were discarded.

**Cause.** Nothing recorded that the declaration had been carried out.

**Fix.** The file `lost-nodes` holds the names, and the shards that have not recovered since. Only those are overridden, so an
interrupted override can be repeated. Without the file, as after an upgrade, no shard is overridden. The first version
exempted only shards with a recorded override, and a model-run test of upgrades lost commits: 0.1.0 records none, nor do later shards.

The simulator showed that a shard can also recover without an override and need one after the next restart. So it stays eligible
while a minority of its voters is declared lost and none of those has started again.

**Open.** A second model-run test kept the flag on the only founder of a region that had grown to three stores. The founder started first
on an empty disk and created the region again, and a database acknowledged there was lost when its peers returned. The disk held the
only record that the flag was spent, so this start equals that of an operator who has just lost all three. The flag must be removed before a
start on an empty disk. The case is `empty_founder_with_stale_lost_nodes`.

**Cost.** Declaring the same nodes lost a second time needs one start without the flag in between.

**Test.** `tests/test_repeated_override.py`.
