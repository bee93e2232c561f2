# One tenant stalled others on its store

- **Found by** a model-run stress test.

| Symptom | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| A sort waited 24 s behind another database's write, although the pool had room. | Only the head of the memory queue was served. | A statement passes a request that older statements keep waiting anyway. That request can wait for one more statement. | `crates/transaction/src/memory/statements.rs` |
| Dropping a database with 200,000 cursors caused elections. | Each pin was removed from the middle of a vector. | Pins are in a B-tree. That alone left a stall of 0.5 s, so the snapshots are freed on another thread. | `crates/transaction/tests/leader/old_versions.rs` |
| 500 `killOp` beside 100,000 transactions caused elections. | Each one listed all operations of the shard. | Waiting requests share one pass, and passes are spaced by 1 ms per 1,000 operations. | `crates/transaction/tests/leader/waiting_requests.rs` |
