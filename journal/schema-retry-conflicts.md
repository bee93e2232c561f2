# Retries of a failed schema aborted transactions

- **Found by:** A model-run test of transactions.
- **Symptom:** While a database could not adopt its schema, 0 of 4 transactions of 6 s committed.
- **Cause:** Each retry, every 5 s, added and dropped an index build. That writes the definitions, which every
  transaction reads.
- **Fix:** A build that fails in its first step writes nothing. After a failure the leader remembers the violating
  documents, and a retry first indexes only those and discards the result. The build starts once they pass.
- **Tests:** `retry_a_violated_version_without_a_commit` in `crates/transaction/tests/leader/schemas.rs`.
- **Cost:** The documents are remembered only in memory, so the first retry after an idle period or a leader change
  still builds, and can abort one attempt of a transaction in a large database.
