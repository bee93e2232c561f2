# A repeated commit of a transaction without changes got 251

- **Found by** a model-run check of request histories.
- **Symptom.** The commit succeeded, and its repetition through another front reported an abort.
- **Cause.** The front commits such a transaction by itself, so the database has no outcome record.
- **Fix.** The front announces the commit to the session registry, which another front reads before it asks the database.
- **Test.** `test_other_front_knows_the_outcome_of_a_transaction_without_changes`.
- **Cost.** One more message to each voter for such a commit, and a local round trip for a recovered outcome.
- **Second fix.** Another region and the Rust clients still got 251, and so did everyone after the loss of the record. While
  a transaction has no writes, its `recoveryToken` now names its front's region, whose registry the other front reads. If
  that is silent, or knows nothing of the transaction, and the database has no record, the answer is 50940 with
  `TransientTransactionError`: nothing was written, and no abort is claimed.
- **Its tests.** `test_other_region_knows_the_commit_of_a_transaction_without_changes`,
  `test_commit_without_changes_is_not_reported_as_aborted`. The simulator accepts the new answer only with its label,
  and only for a commit without writes.
- **Its cost.** The Rust clients' commits without changes are announced too. A recovery through another region takes a round
  trip to the first one, of at most 1 s. After a front's crash, a Rust transaction without writes gets 50940 instead of 251.
- **Rejected.** Answering such a token with success would lose writes, because a driver may hold the token of a statement
  before them (`test_token_from_before_a_write_commits_nothing`). A durable record would make every read-only transaction a
  log write.
- **Not covered,** by reading: a repetition that overtakes the announcement, or the loss of that message alone. The registry then
  knows only the start, and the answer is 251. No stored data differs between the two answers.
