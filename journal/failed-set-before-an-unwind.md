# A `$set` failed on a document that a later `$match` excludes

- **Found by** a model-run test of the drivers.
- **Symptom.** `$set` with `$toInt`, then `$unwind` or `$lookup`, then `$match` failed with 241. MongoDB 7.0.34 applies the
  condition first, and returns the other documents.
- **Cause.** The [search for a condition that excludes the document](query-edge-cases-from-clients.md) ended at those stages.
- **Fix.** It continues past them, for conditions on top-level fields that they do not write.
- **Test.** `crates/query/tests/unusual_values.rs`, `query_results.match_after_unwind`.
- **Cost.** None for a statement without an error.
- **Open,** without an attempt: a condition with `$expr`. It needs an analysis of the fields that an expression reads, and a mistake
  there would omit documents where there is now an error. `query_results.match_with_expression` is an expected failure.
