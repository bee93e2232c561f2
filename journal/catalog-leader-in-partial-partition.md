# The catalog's leader stays in a region that reaches only a minority

**Found.** A model-run test of the core. With five regions, the leader's region kept one link, to another catalog node.
Control commands failed until the partition changed. Transactions continued.

**Cause.** Leadership needs only a quorum of catalog nodes, while commands need answers from a majority of the
directories.

**Fix.** Every node already tests which regions it reaches. A leader that has reached no majority for 5 s asks its
followers, and transfers the leadership to one that has reached a majority for as long. Without such a follower it
stays, because no successor could start a history.

**Tests.** The fault case `consistency.revocation_in_partial_partition`, in which commands work again after 8 s.

**Cost.** Two new messages, which are sent only during such a partition.

**Remains.** A leader that reaches a majority stays, even if another catalog node reaches more regions. A region counts
as reached if any of its stores answers, also if its directory has no quorum.
