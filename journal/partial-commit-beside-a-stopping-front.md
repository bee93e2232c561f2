# A transaction committed in part after a stopping front had refused a statement

- **Found by** a model-run check of request histories.
- **Symptom.** Of two concurrent statements with `startTransaction`, one got 91 with `TransientTransactionError`. The callback
  caught the error, and the other statement committed.
- **Cause.** The shutdown took every such statement for new work, and refused it before its transaction was identified.
- **Fix.** `send_failure` itself aborts the transaction that a request's session fields name. A stopping front runs a second
  start of a transaction that it has started. It registers the abort of any other before its reply and its exit.
- **Test.** `run_a_second_start_of_an_open_transaction_during_shutdown` and
  `register_the_abort_of_a_refused_start_before_the_reply_and_the_exit` in `crates/front/tests/front/early_refusals.rs`.
- **Cost.** That refusal takes a round trip to the other regions. Silent registries delay it, and the exit, by up to 2 s.
- **Rejected design.** The ordinary registration of an abort forbids an object mapper's rerun if the registry has no start.
  A planned stop would have failed new Mongoose transactions. So unless another front has started the transaction, only
  `Aborted` is registered: `commit_the_rerun_of_a_transaction_that_a_stopping_front_has_refused`.
