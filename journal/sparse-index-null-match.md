# A sparse multikey index missed matches of null

- **Found by** a model-run comparison of queries with MongoDB 7.0.
- **Symptom.** With a sparse index on `lines.carrier`, a filter for orders with one shipped line and one line without a carrier
  found nothing. Updates and deletions missed the same documents.
- **Cause.** One condition made the index eligible and another gave the bounds `[null]`, but an array element without the
  indexed fields has no entry.
- **Fix.** The planner takes no bounds that include null from a multikey field of a sparse index. Stored indexes are unchanged.
- **Test.** `crates/query/tests/sparse_indexes.rs`.
- **Cost.** Such a query reads the bounds of its other condition, or the whole index.
