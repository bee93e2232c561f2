# A former sole voter serves an old disk
A model-run test of restarts found it. A store's disk was copied while it was the only voter. After the region had gained two more
voters, the store returned on that copy while they were down, and served data without the later commits.

**Cause.** The copy's membership names only this store, so it is a quorum by itself.

**Not fixed.** The copy is byte for byte the disk of a sole voter that has merely restarted, which must serve. No rule in the store can
separate the two while its peers are silent. This is the one-voter form of the limit in `restart-quorum.md`. Asking the catalog for the
region's stores at each start would narrow it, and has not been tried: a sole voter would then depend on the catalog, whose list lags,
does not say who votes, and still has the stores that an override declared lost. An empty disk is the safer replacement.

**Tests.** `tests/test_sole_voter_disks.py`, as an expected failure, and the case `old_disk_of_former_sole_voter`.
