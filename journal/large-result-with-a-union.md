# A pipeline with `$unionWith` or a late `$skip` or `$limit` could not return over 100 MiB

- **Found by** a model-run test of the drivers.
- **Symptom.** Error 146 on 120 MB of results, which MongoDB 7.0.34 streams.
- **Cause.** A cursor [kept only one scan's position](large-result-with-a-late-skip.md), so such a pipeline ran to its end at once.
- **Fix.** Outside a transaction, the cursor also keeps the count of each `$skip` and `$limit`, and which `$unionWith` it reads. These are
  the whole state of a pipeline that holds no documents, and all batches read one snapshot, so the results are the same.
- **Test.** `crates/query/tests/pipeline_streams.rs`, `query_results.large_result_with_union`, `late_skips.snapshot_of_streamed_union`, and
  the [random comparison](failures-on-excluded-documents.md), which used batch sizes from 0 to 100.
- **Cost.** As in other streamed pipelines, an expression's error can arrive with a later batch.
- **Regression.** A model-run test of this fix found that a `$lookup` without an index rebuilt its table for each batch: 9 s instead of
  0.2 s for 200 batches. Such a stream now pauses only after 1/32 of the memory limit, 3 MiB of results.
  `scan_the_collection_of_an_unindexed_lookup_once_for_small_batches` and `pipeline_work.unindexed_join_in_small_batches` show it.
- **Open.** A transaction still computes the whole result at once. A resumed scan sees the transaction's later writes, so a loop that moves
  documents into the collection of its `$unionWith` would read them twice, where it is correct today.
  `late_skips.large_union_in_transaction` is an expected failure.
