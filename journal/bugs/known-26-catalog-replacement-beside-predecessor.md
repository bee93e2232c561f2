# A catalog node's replacement got no data while its predecessor ran

**Found by.** A model-run test of the operator's tools.

**Symptom.** An empty catalog node at a new address stayed unready, in 2 of 15 runs with six replacements each.

**Cause.** A peer keeps connections to one process of a node. The predecessor reconnected at once, and so kept its leadership or interrupted the snapshot.

**Fix.** A catalog node that has started empty announces its address until it has recovered. For 1 s after each announcement the other catalog nodes refuse
every other address under that name, for one name at a time. The refused handshakes first overwrote the address that the leader publishes, so that fronts
lost the catalog in 3 of 46 runs. The leader now publishes the address of the connected process.

**Test.** `test_catalog_replacement_beside_predecessor`.

**Cost.** An empty process that is started by mistake takes a voter's place at once, which it did before in most attempts. It needs cluster version 5.
