# A region of five stores kept three replicas
A model-run test on several machines found it. After growth from three stores to five, the loss of two left no database readable.

**Cause.** The replica count was set once, at the region's first start.

**Fix.** It follows the live stores, as the highest odd number that they allow, and falls when decommissioning leaves fewer. A count that the
operator set stays, and a region that was founded with five or more stores keeps at least five. An old record cannot show that its count was
chosen, so it grows too. When the count falls, silent and full stores give up their replicas first.

The first version stopped at five, so seven stores did not survive the loss of three. A commit is on a majority of its shard's `r` replicas. If
the odd `r` is less than the `2f + 1` stores, some minority of the stores holds every copy. So no cheaper placement exists.

**Cost.** By default nearly every store holds all data, so added stores add fault tolerance and almost no disk or write capacity. A region that
needs capacity must fix its count. Version 2 of the placement record.

**Test.** `tests/test_replica_growth.py`.
