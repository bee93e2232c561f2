# A `$set` failed on a document that a later `$match` excludes

- **Found by** a model-run test of the drivers.
- **Symptom.** `$set` with `$toInt`, then `$unwind` or `$lookup`, then `$match` failed with 241. MongoDB 7.0.34 applies the
  condition first, and returns the other documents.
- **Cause.** The [search for a condition that excludes the document](query-edge-cases-from-clients.md) ended at those stages.
- **Fix.** It continues past them, for conditions on top-level fields that they do not write.
- **Test.** `crates/query/tests/unusual_values.rs`, `query_results.match_after_unwind`.
- **Cost.** None for a statement without an error.
- **Follow-up.** [Conditions with `$expr`](failures-on-excluded-documents.md).
