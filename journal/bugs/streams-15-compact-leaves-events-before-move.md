# compact left the feed's events from before a move

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** After a move, a deletion and `compact`, the feed returned the deleted document.

**Cause.** `compact` erased only on the current shard.

**Fix.** A move's target adds a row for the source to the database, and `compact` has those shards erase too
(`transaction/src/feed/former_shards.rs`). It skips a shard that the database left over an erasure deadline ago. That is sound because a
read now withholds the events of an overdue erasure. Asking all shards was rejected: any outage would have stopped `compact`.

**Test.** `test_compact_erases_the_events_before_a_move`.

**Cost.** For up to 300 s after a move, `compact` waits for the source. A database has one row per former shard. Moves before cluster
version 5 have none.
