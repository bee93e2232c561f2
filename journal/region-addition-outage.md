# Adding a region stopped all others

**Found.** Model-run tests of the regions and of the operator's procedures. After two `addRegion` commands on a cluster
of one region, or one while the first of three was down, every front answered 133.

**Cause.** A region counts in every majority from its registration, before its stores run.

**Fix.** `addRegion` fails with 133 unless the regions that answer are a majority of the new list. Counting only started
regions would break the intersection on which revocations rely.

**Tests.** `crates/catalog/tests/simulation/region_addition_tests.rs`.

**Cost.** While the first of three regions is down, none can be added.
