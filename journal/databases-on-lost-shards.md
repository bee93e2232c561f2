# A database on a lost shard could never be dropped or restored

**Found.** A model-run test of the operator's procedures. A region that had gained shards lost all its disks and was created
again with fewer. `restore --drop` then failed for 6 of 16 databases. So did a shard without a survivor after `--lost-nodes`.

**Cause.** A drop waits for the home to log it, and nothing declared a shard lost. The catalog also kept placing databases on
the former shards while the new region had none.

**Failed attempt.** The catalog ended a deletion whose shard the region did not list. That lost a database in one simulator seed, through
a store's partial list, and then [lost writes when the shard returned](drop-on-a-returned-shard.md). It was undone.

**Kept.** An empty list of open shards replaces the old one. The scan for lost moves asks only the confirmed leader. A region gives up a data
shard whose stores are all dead, decommissioned and named in some store's `--lost-nodes`, and lists it again if it gets a leader.

**Fix.** When a drop or a restore waits for a shard that its region does not list, the catalog *fences* that shard: it publishes it in the
control feed, like a revocation. Fronts then forget their routes to it and send it nothing. Once every front has the fence or has lost its
revocation proof, the name is freed, and the drop becomes an entry of the names feed, which survives a loss of the catalog's disks. If the shard gets a
leader again, it executes those drops, and only then loses its fence. `dropDatabase` also ends a creation that waits for such a shard.

**Cost.** The first drop on each lost shard takes about 10 s. The other databases of a returned shard serve only after the catalog has
removed the fence. The catalog asks for the region's shards once a second while a fence exists. A front that starts, or has missed changes of the control feed,
needs one more lookup and 100 ms for its proof. The dropped database's sessions are lost with the shard, so only the session registry stops a
retry from running again in its successor. Entries and the node protocol have new variants, within their unreleased versions.

**Open.** A drop [still waits](drop-during-a-move-with-a-lost-shard.md) for a lost shard that the database's unfinished move needs.
A creation before the new region's directory has answered can be [placed on a former shard](restore-onto-former-shards.md), and must be dropped.

**Tests.** `tests/test_lost_shards.py`, `lost_change_tests.rs` in `crates/catalog`, `send_nothing_to_a_fenced_shard`, and the cases
`procedures.restore_of_lost_region` and `lost_shards`.
