# A network error on a transaction's first bulk save lost that save

- **Found by** a model-run test of the fixes of sessions and drivers. A part stays open.
- **Symptom.** A callback read, and then called `bulkSave`, whose request a reset dropped. The rerun committed without it, in Mongoose 8
  and 9.
- **Cause.** Mongoose marks the documents as saved after any `MongoBulkWriteError` without `writeErrors`, and the driver wraps a network
  error in one. Beanie marks them before it sends. The session got its first mark only at an acknowledged write.
- **Fix.** Each read of Mongoose and Beanie has an open mark, which refuses the next transaction as a write mark does. A labelled error or
  a commit replaces it. So does an abort on the front that has run the read, unless it [may follow a network error](bulk-save-in-a-busy-pool.md). After a crash, or
  an abort on another front, nothing replaces it.
- **Rejected.** If no abort replaced the mark, the second open case would close too. But a session would then be unusable after the
  application's own abort of mere reads, as for insufficient funds. The connection's close is used only to refuse more than before, and
  never to permit a rerun after a write.
- **Open.**
  - The bulk save is the first statement. The session has had no reply, and Node.js 7.10 sends no abort. The rerun differs from a new
    session only in an unused `txnNumber`, which every empty transaction leaves too. If the callback has no other statement, the rerun
    sends nothing.
  - The front sees neither the save nor a close, as after a pool's timeout, and then gets the abort. It receives the
    bytes of the application's own abort.
- **Test.** `test_reset_at_first_bulk_save`, `test_next_transaction_after_a_read`. `test_beanie_wait_queue_timeout_at_first_bulk_save` and
  `test_reset_at_bulk_save_that_is_the_first_statement` are expected failures.
- **Cost.** A correct program loses its rerun after such a network error, unless it opts out. Eight clients of Mongoose 8 or 9 ran correct
  transfers, a third of which aborted after their reads. Each case is one run of 8 s per version:

  | Fault | Refused before | Refused now |
  | --- | --- | --- |
  | None, with new or reused sessions | 0 of about 5,600 | 0 of about 6,700 |
  | A front's graceful stop | 0 | 0 |
  | A front's crash | 0 | 1 |
  | A reset at every 499th request, with and without `readConcernLevel` | 3 at 50 resets | 30 at 61 resets |

  The driver's own `MongoPoolClearedError` ended 134 and 169 transactions of the last row. After an abort, the session's `operationTime`
  starts no change stream.
