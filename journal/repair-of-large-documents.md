# Two updates of a large document were never repaired

- **Found by** a model-run test of the transactions.
- **Symptom.** `$push` and `$inc` on one document of 270 kB always failed with 112 beside another `$inc`.
- **Cause.** The undo log, which holds the overwritten document, counted toward the 256 KiB of commands and replies.
- **Fix.** Undo logs have their own 256 KiB. One that does not fit is dropped, and the repair starts at the first statement.
- **Test.** `repair_repeated_updates_of_a_large_document` in `crates/transaction/tests/leader/fairness.rs`.
- **Cost.** Up to 256 KiB more per transaction, which is charged to it.
