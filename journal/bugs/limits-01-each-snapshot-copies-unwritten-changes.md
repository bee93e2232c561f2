# Each slow transaction copied its database's unwritten changes

- **Found by** a model-run stress test.
- **Symptom.** 150 transactions on a journal with 60 MB of unwritten appends each read one entry, newest first. Each read added about 70 MiB, and the
  leader passed 3 GiB after 44 of them.
- **Cause.** The shared index held only the newest row of each key. A snapshot that the index had passed built a private one, which nothing counted.
  Concurrent jobs also each built the same index.
- **Fix.** There is one index per keyspace and change set (`changes/rows_view.rs`). A row carries its position in the log, and a replaced row stays while a
  snapshot sees it. A snapshot holds only its position, and takes the index for one read. One thread at a time extends it: jobs wait, and the worker hands its
  read to a job. Each node knows its oldest row, so an old snapshot skips subtrees of later rows. The case now peaks at 171 MiB.
- **Rejected, by calculation.** A copy-on-write tree per snapshot, built in order, is simpler. But 2,000 cursors with 500 random keys between them would copy about 3 GB of nodes.
  An index of slices of the arena would copy each value at each read.
- **Tests.** `share_one_index_in_any_order_of_reads`, `many_snapshots_of_one_keyspace_match_the_model`, `test_late_reads_of_a_journal_need_bounded_memory`.
- **Cost.** A read that misses the working set and has unwritten changes takes one more lock, and an indexed row has 8 more bytes. `apply` is unchanged.
