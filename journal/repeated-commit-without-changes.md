# A repeated commit of a transaction without changes got 251

- **Found by** a model-run check of request histories.
- **Symptom.** The commit succeeded, and its repetition through another front reported an abort.
- **Cause.** The front commits such a transaction by itself, so the database has no outcome record.
- **Fix.** The front announces the commit to the session registry, which another front reads before it asks the database.
- **Test.** `test_other_front_knows_the_outcome_of_a_transaction_without_changes`.
- **Cost.** One more message to each voter for such a commit, and a local round trip for a recovered outcome.
- **Not covered.** The Rust clients, another region, a lost record, and a repetition that overtakes the announcement. These
  still get 251, as from `mongos`, and no stored data differs between the two answers. A durable record, which would make
  every read-only transaction a log write, was not tried.
