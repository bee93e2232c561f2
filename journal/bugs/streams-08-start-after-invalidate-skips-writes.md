# startAfter an invalidate skipped writes

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** The stream opened on the third database of a name, or on a successor whose only document was inserted and deleted, without an
error.

**Cause.** The token's database id was discarded, and `was_empty` tested only the present rows.

**Fix.** After the first read, the front checks that the token's database is the catalog's latest drop of the name. The first deletion
without an event writes the row `00 09`. Refusing every successor with an earlier commit was rejected: it would refuse one that only has
indexes.

**Test.** `test_start_after_invalidate_skips_no_database`, `test_start_after_invalidate_skips_no_unrecorded_write`,
`test_start_after_invalidate_needs_a_successor_without_a_past_document`.

**Cost.** One point read per deleted document of a database without a history. Such a `startAfter` needs the catalog, and fails with 286 for
a drop before cluster version 5, or older than a day and the archives' retention.
