# Empty founders created their region again
Model-run tests of operations and of durability found it. The configured stores were replaced, and later started on empty disks.
They created shards with the ids of the existing ones, and fronts acknowledged writes on both sets. In a region founded with one
store, one new disk was enough.

**Cause.** A founder asked only the stores of the configuration, which never lists added stores.

**Fix.** It also asks the catalog nodes for the region's stores, and waits until each of those has answered that it holds neither data
nor a map. It asks the nodes and not the catalog's service, which needs the regions first. The catalog nodes now pass a new topology
to each other at once. `--lost-nodes` names stores that will never answer. If the founders and the catalog nodes all lose their
disks at once, no node that a founder can name knows the other stores, until one of those reaches a catalog node.

**Cost.** A region's first start needs a majority of the catalog nodes or their leader, and waits 3 s for the others. The first
version required the majority, and the simulator showed that no region could then be added after an override of the catalog.

**Test.** `tests/test_second_founding.py`.
