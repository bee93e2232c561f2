# Windows of percentiles, selections and sets took quadratic time

- **Found by:** A model-run comparison of queries with MongoDB 7.0.
- **Symptom:** `$median` over a partition of 40,000 documents ran for over 30 s. So did `$top`, `$maxN` and `$addToSet` over wide sliding windows.
  `$percentile`, the other selections, `$mergeObjects` and a `$push` of mostly missing values had the same growth.
- **Cause:** A state that could not be merged started again whenever the window's start moved. Percentiles and `$mergeObjects` also
  processed all their inputs for each result.
- **Fix:** Percentiles sort the partition once, and count the window's ranks in a Fenwick tree. Selections, `$push` and `$addToSet` keep the
  window's entries in B-trees, from which a document can leave. A window that only grows keeps the former state, which holds just its result.
  `$mergeObjects` merges a head and a tail, like sums. Rejected: merging selections too, which needs `n` values for each document of the window.
- **Test:** `tests/queries/test_quadratic_pipelines.py`. `crates/query/tests/linear_work.rs` compares the charged work at two sizes for each
  accumulator and shape of window, and each window with a `$group`. 5,520 random windows gave the same bytes or error code as the previous build.
- **Cost:** About 250 bytes per document of a sliding window count toward the statement's 100 MiB, so `$top` over `["current", "unbounded"]` of
  200,000 documents fails with 146. Over `[-2, 0]` and 200,000 documents, single runs on a busy machine took 0.4 to 0.8 s, against 0.4 to 0.9 s.
