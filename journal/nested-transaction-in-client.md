# The Rust client acknowledged a transaction without its first statements

- **Found by** a model-run test of the clients.
- **Symptom.** If a callback of `with_transaction` called `start_transaction`, its earlier statements were discarded, and the result
  was `Ok`. A commit that was repeated after a retryable write got a transient 251 for a committed transaction. A statement after
  `abort_transaction` in a callback caused reruns until the timeout. No program in this repository makes such calls.
- **Cause.** `start_transaction` and `start_retryable_write` replaced the `txnNumber` that later statements and commits used.
- **Fix.** Both mark the transaction as superseded; the first only inside a callback. Statements and commits of a superseded or
  aborted transaction fail without a request, and without a label.
- **Test.** `crates/client/tests/retries.rs`: `fail_a_transaction_whose_callback_starts_another_operation` and
  `refuse_a_commit_after_a_retryable_write_and_a_statement_after_an_abort`.
- **Cost.** None.
