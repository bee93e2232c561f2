# A collection scan held nearly the whole collection

- **Found by** a model-run test of queries.
- **Symptom.** A count over 700 small documents and then 880 of 1 MB grew a store with a budget of 128 MiB by 800 MiB.
- **Cause.** A batch had up to 1,024 rows, sized by the previous batch.
- **Fix.** `Snapshot::scan_batch` stops after the row that reaches a number of bytes, and returns whether the range is complete. A byte limit in `ScanRange` was rejected:
  its callers take a short batch for the end, and would lose rows. Statements, the feed's reader and eraser, base images and the catalog's pages use it. A transaction
  records as read only the range up to a short batch's last row.
- **Tests.** `bound_the_memory_of_each_batch_of_a_scan`, `test_collection_scan_has_bounded_memory`. The harness of the leader's tests ends every batch after one row.
- **Cost.** None for batches below 1 MiB.
