# A pipeline without a sort or group could not return over 100 MiB

- **Found by** a model-run test of the drivers.
- **Symptom.** `$set` and then `$skip` failed with 146 on 120 MB of results, which MongoDB 7.0.34 streams.
- **Cause.** A cursor keeps only its scan's position between batches. A pipeline with other state, such as the count of a `$skip`,
  runs to its end at once, and its results count toward the statement's memory.
- **Fix.** A `$skip` or `$limit` after leading projections or replacements becomes part of the scan.
- **Test.** `crates/query/tests/unusual_values.rs`, `query_results.large_result_with_late_skip`.
- **Cost.** None. As in MongoDB, those stages no longer run on the skipped documents.
- **Follow-up.** [`$unionWith`, and a `$skip` or `$limit` after other stages](large-result-with-a-union.md).
