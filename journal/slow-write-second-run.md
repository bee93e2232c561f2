# A slow write that conflicted blocked all commits

- **Found by** a model-run test of the transactions.
- **Symptom.** Inserts into another collection, and TTL expiry, waited 10 s for the second run of an `updateMany`.
- **Cause.** After one conflict a write took its database's write priority, whatever the keys of the other commits.
- **Fix.** A write that has taken 100 ms reserves only the ranges that its first run read. It is validated as usual. If it conflicts
  again, its third run takes the priority, so that it finishes. One such second run exists at a time; without that limit,
  a model-run check saw one database use 21 query threads.
- **Test.** `crates/transaction/tests/leader/fairness.rs`.
- **Cost.** At most one more run. Commits to what it read still wait: otherwise it could never finish without a conflict.
