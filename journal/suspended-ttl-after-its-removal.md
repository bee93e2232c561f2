# A version that removed a suspended TTL activated it

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** `createIndexes` made a TTL index that the schema then declared. A version with another collation failed, the next removed the index,
  and all 100 documents expired.
- **Cause:** The index outlasted its declaration, and the adoption ended its suspension.
- **Fix:** `extend_ttls` again erases the TTL of an index that `createIndexes` made too. Erasing it only in the later adoption would miss a
  restored backup, which does not record the suspension.
- **Tests:** `keep_documents_if_a_version_removes_a_shared_ttl_after_a_failed_adoption`, and the fault case
  `dumped_collations.removal_of_suspended_ttl`.
- **Cost:** Such an index does not keep a longer duration through a failed adoption that changes its collation.
- **Refuted lead:** That does not bring back [the loss of a longer TTL](longer-ttl-after-a-failed-adoption.md). A stale collation needs a `drop`,
  after which the index is the schema's alone, also after another `createIndexes` under either release. A version that itself changes the
  collation sets its own duration, whether or not `createIndexes` made the index.
