# Empty founders created their region again
Model-run tests of operations and of durability found it. The configured stores were replaced, and later started on empty disks.
They created shards with the ids of the existing ones, and fronts acknowledged writes on both sets. In a region founded with one
store, one new disk was enough.

**Cause.** A founder asked only the stores of the configuration, which never lists added stores.

**Fix.** It also asks the catalog nodes for the region's stores, and waits until each of those has answered that it holds neither data
nor a map. It asks the nodes and not the catalog's service, which needs the regions first. The catalog nodes now pass a new topology
to each other at once. `--lost-nodes` names stores that will never answer.

A model-run test of the fix found two faults. With empty catalog nodes too, a running region was still created again: stores now
announce themselves, and an empty catalog node listens for 2 s before it answers. If the other stores are down as well, no node knows
of them. And a region that was added with a wrong address never started: addresses now count only once the region has been heard.

A second model-run test restored the catalog nodes from disks older than the replacement. They answered at once, before the running
stores had reconnected, and the region was created again. A node cannot detect an old disk, so it now listens after every start.

Founders that create a lost region again with `--lost-nodes` receive the catalog's list of the lost stores, and placement waited 60 s for
those, which nearly exhausted a test's timeout. It no longer waits for a list that lacks one of the founders.

If the founders are empty, all catalog disks are empty or that old, and the real stores are down or silent for those 2 s, the
region is still created again. A model-run test then started the real stores: they deleted the second copy's replicas, or exited as superseded.
Each founding now draws a random id, which its workers store. A worker takes no Raft message, map or heartbeat with another id, so both copies keep their data.
A model-run check found two gaps. A restarted store sent its cached map without the id, and the other copy deleted replicas by it. And after an
upgrade, disks took the first id that they heard, and the catalog nodes knew of no used region. Such disks now have id 0, and such nodes count every region as used.

**Closed later,** by an [explicit bootstrap](explicit-bootstrap.md), which also replaced these tests. The second creation itself. The running nodes have the disks, configuration and messages of a first start. Only an explicit
initialization command could separate the two, and the documented first start has none.

**Cost.** A new cluster starts 2 s later, and no region is created within 2 s of the start of the catalog nodes.
A region's first start needs a majority of the catalog nodes or their leader, and waits 3 s for the others. The first
version required the majority, and the simulator showed that no region could then be added after an override of the catalog.

**Tests.** `tests/test_second_founding.py`, and the case `empty_founders_and_empty_catalog`.
`test_empty_founder_and_empty_catalog_wait_for_stopped_stores` is an expected failure.
`test_both_copies_of_a_region_that_was_created_twice_keep_their_data` covers the id, and `founding_guard/tests.rs` in `store` that of a cached map.
