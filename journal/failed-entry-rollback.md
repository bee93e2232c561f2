# A failed `updateMany` or `deleteMany` committed in part

- **Found by** model-run tests of the queries, the transactions and the drivers.
- **Symptom.** An `updateMany` that a validator stopped reported `nModified: 0` and kept its first changes. A `deleteMany` of
  1.4 million documents reported `n: 0` with error 146, deleted most of them, and left one without its unique index entry.
- **Cause.** The command kept all writes whenever the error was a write error. A deletion removes one index's entries before it
  reserves memory for the next index's keys, so it could also stop inside a document.
- **Fix.** Outside a transaction, each entry of `update` and `delete` starts at a savepoint. A failure restores the writes, the
  definitions and the statistics, and the other entries are kept. In a transaction, a failure aborts everything as before.
- **Stored damage.** It affects one document per `delete` that returned write error 146. Nothing marks that document, so the
  upgrade does not look for it. The changelog has the steps that rebuild the indexes.
  `tests/test_index_repair.py` follows them on data directories that 6d89d5c has damaged.
- **Tests.** `crates/query/tests/failed_entries.rs` and `tests/test_own_writes.py`. The differential test had recorded MongoDB's
  partial updates; its connection now reverts them, and `indexed_writes.txt` was recorded again from MongoDB with the same commands.
- **Cost.** From a batch's second writing entry on, one more lookup and about 70 bytes per written row.
