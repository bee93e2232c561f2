# A front served the cluster that replaced its own

**Found.** A model-run test of the operator's procedures rebuilt the stores and the catalog on the same addresses, and
left a front running. One tenant read another's documents, and a user of the old cluster could still log in.

**Cause.** Every cluster starts at history 1, so its database and user ids repeat, and the front took the new cluster's
proofs for its own. No handshake had `cluster_id`.

**Fix.** The handshake compares `cluster_id`. That misses a rebuild under the same id, so each history also has a random
nonce. Two histories belong to different clusters if their oldest common number has different nonces. A front then
exits. The catalog and the directories ignore a region that has outlived its cluster.

A model-run test then rebuilt a cluster within the 8 s of a paused front's proof, and a pending `deleteMany` reached another
database. So the counter in database ids now starts at a value that the nonce gives, one of 2^39.
The same test showed a pending `dropDatabase` dropping the new cluster's database of that name. So each control command
carries its front's history, and a catalog without that history does not execute it
(`a_command_of_another_cluster_is_not_executed` in `ordering_tests.rs`). A pending listing has no such check.

**Tests.** `crates/catalog/tests/simulation/identity_tests.rs`, `tests/test_replaced_cluster.py`, and
`reject_another_cluster_id_on_both_sides` in `crates/runtime`.

**Cost.** The history row has format version 2. Each proof and lookup is about 10 bytes longer.

**Remains.** A front notices a rebuild under the same `cluster_id` at its first answer from the new directory, or else
stops when its proof expires after 8 s. After more than 64 catalog elections no common number is left; the front then
refuses requests but does not exit.
