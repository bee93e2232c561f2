# A Rust transaction committed after `TransientTransactionError`

- **Found by** a model-run test of clients and connectors.
- **Symptom.** A load balancer diverted a later statement, the program ignored its 251, and the commit stored the first insert alone.
- **Cause.** The transactions of both Rust clients had no claim, and their failures registered no abort.
- **Fix.** The official driver is claimed like synchronous PyMongo. `hearthdb-client` sends no statement or commit after a failed or
  cancelled statement, which also covers a caught network error, so it still needs no claim.
- **Test.** `test_rust_statement_on_another_front`, `never_commit_a_rust_transaction_after_another_front_has_failed_a_statement`,
  `send_no_commit_after_an_ignored_statement_error`.
- **Cost.** One claim for each transaction of the official driver, and a shed first statement reruns its transaction. None for
  `hearthdb-client`.
