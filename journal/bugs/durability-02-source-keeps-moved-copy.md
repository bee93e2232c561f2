# A move's source kept its copy while the catalog was down

**Found by.** A model-run test of storage and replication.

**Symptom.** Documents that were deleted and compacted at the new home stayed in the old region.

**Cause.** Only the catalog's `Release` deleted the retired copy.

**Fix.** After 4 s the source sends `CompleteMove` itself, and deletes the keyspace once the target has served (`moves/unused_copy.rs`). The
record keeps `erased_epoch`, by which a catalog that has lost the move finds it. It is a field of its own, so no code that reads `retired`
can serve an empty keyspace. A new leader finds these databases by the rows that already list partial copies. A timeout alone is unsound:
after a quorum override at the target, this copy is the last.

**Test.** `test_erasure_at_source_during_catalog_outage`, `erase_a_retired_copy_without_the_catalog_once_the_target_has_served`.

**Cost.** Record format 5, from cluster version 5 on. One more small row is written and deleted at each end of a move. If the target is overridden from an
old disk during a catalog outage, the database now fails with 96, where 0.4.0 still had the source's copy.
