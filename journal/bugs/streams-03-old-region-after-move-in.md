# The catalog reported the old region after moveIn

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** 3 of 60 consumers that opened a feed and then listed the region never learned of an arriving database. The example's queue
forgot 5 to 7 of 25.

**Cause.** The source decides a move and the target records `moveIn` before the catalog stores the new home.

**Fix.** `describeDatabase` and `listDatabases` wait for a round of probes if they cover a running move between regions
(`catalog/src/leader/decided_moves.rs`). The source answers, or else the target. Recording the notices later was rejected, because a
database's events would then precede its `moveIn`.

The new simulated consumer then failed for the same cause at a drop: the feed had `dropDatabase`, the catalog still had the old route, and
the read reached the replacement in another region. So a round also waits up to 2 s for the drops in progress.

**Test.** `test_copy_of_a_region_has_a_database_that_arrives`, `test_example_queue_has_the_databases_that_arrive`, and the simulator's
`region_copies.rs`.

**Cost.** During such a move the two commands take one or two further round trips, and 1 s more per silent shard. If neither shard answers
they report the stored home, so that an operator can still see a stuck move.

**Later: silent shards.** With a silent source and a target that was electing a leader for over 1 s, a listing still had the old region. The catalog now
has the query repeated while the target's region is reachable (`a_listing_waits_until_a_shard_of_a_move_answers`). A query that covers the name
then waits for either shard, and times out after that double fault. `listMoves` does not wait.

**Remained** ([the move](listing-names-the-former-region.md) and [the drop](listing-has-a-dropped-database.md) are fixed since), with tests in `decided_move_tests.rs`. The catalog cannot tell a request that a silent shard has applied from one that it never received, so only a refusal
is right in both cases. If it reaches neither region, both may be lost for good, and the refusal would then disable the listings that their recovery needs. For a drop, one shard without a majority would
stop every listing that covers the name. Omitting the name at once would hide a database that still serves and whose name is taken. The notice and the listing both have
the `incarnation`, by which a consumer can ignore the dropped database.
