# A region of five stores kept three replicas
A model-run test on several machines found it. After growth from three stores to five, the loss of two left no database readable.

**Cause.** The replica count was set once, at the region's first start.

**Fix.** It becomes five once five stores are live, and three again when decommissioning leaves fewer. A count that the operator set,
or that a region of five or more was founded with, stays. An old record cannot show that three was chosen, so it grows too.
When the count falls, silent and full stores give up their replicas first.

**What no placement can do.** A commit is on a majority of its shard's `r` replicas. If the odd `r` is less than the `2f + 1` stores, that
majority has `f` members or fewer, so some minority of the stores holds every copy. Surviving every minority therefore needs
every shard on every store, and added stores would add no capacity. With seven or more stores, a region survives any two.

**Cost.** Two thirds more disk and replication traffic in a grown region. Version 2 of the placement record.

**Test.** `tests/test_replica_growth.py`. Its test of seven stores that lose three is an expected failure.
