# The catalog's leader stays in a region that reaches only a minority

**Found.** A model-run test of the core. With five regions, the leader's region kept one link, to another catalog node.
Control commands failed until the partition changed. Transactions continued.

**Cause.** Leadership needs only a quorum of catalog nodes, while commands need answers from a majority of the
directories.

**Fix.** Not attempted. The leader would have to hand over when a majority of the directories is silent, for which a
shard's service has no interface.

**Tests.** The fault case `consistency.revocation_in_partial_partition` shows it.
