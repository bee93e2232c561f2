# A former sole voter serves an old disk
A model-run test of restarts found it. A store's disk was copied while it was the only voter. After the region had gained two more
voters, the store returned on that copy while they were down, and served data without the later commits.

**Cause.** The copy's membership names only this store, so it is a quorum by itself.

**Fix.** The copy is byte for byte the disk of a sole voter that has merely restarted, so the record must be elsewhere. A sole voter reports its
applied position to the catalog nodes every 100 ms, up to the entry that adds a second voter, and every other replica once per start. They store it
under the disk's id. A restarted sole voter elects itself only once a majority of them knows no later entry. A node that names itself
in `--lost-nodes` skips the check through a quorum override, so the catalog confirms its databases.

A model-run check found two faults in that. The leader's answer alone sufficed, although a rebuilt leader has no reports; it now takes a majority
of the catalog's voters. And the override needed the catalog that it was meant to do without; a node that names itself now elects itself normally if no
catalog node has objected within 2 s.

**Remains.** A copy is accepted if the catalog nodes that answer have stored no report since it was taken: it is younger than the last report,
they were unreachable ever since, or their disks are as old. Closing that would make every commit wait for a second node, which is a second replica.
The catalog's own sole voter is not checked, and recovers from the directories.

**Cost.** A sole voter restarts without a majority of the catalog only if it names itself. Each store thread sends one small message per second to each catalog node.

**Tests.** `tests/test_sole_voter_disks.py`, and the case `old_disk_of_former_sole_voter`.
