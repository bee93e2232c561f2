# The Rust client ran a callback's retryable write outside its transaction

- **Found by** a model-run reading of the client.
- **Symptom.** `run_retryable_write` inside a callback of `with_transaction` was stored on every rerun.
- **Cause.** It advanced the session's `txnNumber`, so the write ran on its own and the transaction lost its number.
- **Fix.** Inside a callback, that method, `run_repeatable_insert` and a nested `with_transaction` fail without sending anything.
  The restriction ends when the transaction's future completes or is dropped.
- **Test.** `crates/client/tests/retries.rs`.
- **Cost.** One allocation for each `with_transaction`.
