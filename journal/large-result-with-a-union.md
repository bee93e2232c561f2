# A pipeline with `$unionWith` or a late `$skip` or `$limit` could not return over 100 MiB

- **Found by** a model-run test of the drivers.
- **Symptom.** Error 146 on 120 MB of results, which MongoDB 7.0.34 streams.
- **Cause.** A cursor [kept only one scan's position](large-result-with-a-late-skip.md), so such a pipeline ran to its end at once.
- **Fix.** Outside a transaction, the cursor also keeps the count of each `$skip` and `$limit`, and which `$unionWith` it reads. These are
  the whole state of a pipeline that holds no documents, and all batches read one snapshot, so the results are the same.
- **Test.** `crates/query/tests/pipeline_streams.rs`, `query_results.large_result_with_union`, `late_skips.snapshot_of_streamed_union`, and
  the [random comparison](failures-on-excluded-documents.md), which used batch sizes from 0 to 100.
- **Cost.** As in other streamed pipelines, an expression's error can arrive with a later batch, and a `$lookup` without an index builds
  its table once per batch.
- **Open.** A transaction still computes the whole result at once. A resumed scan sees the transaction's later writes, so a loop that moves
  documents into the collection of its `$unionWith` would read them twice, where it is correct today.
  `late_skips.large_union_in_transaction` is an expected failure.
