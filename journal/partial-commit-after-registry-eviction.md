# A transaction committed without a statement that another front had refused

- **Found by** a model-run test of the ordering of statements. It was a regression of
  [the commit after an eviction](commit-after-registry-eviction.md), and in no release.
- **Symptom.** A second front refused an insert of synchronous PyMongo with error 72, and the application caught that. After
  260,000 sessions had evicted the record, the first front committed the other insert alone.
- **Cause.** Stores tracked only the eviction of `Aborted`. For an error other than 251, a front registers in its own region
  only `FollowsAbort` for the next `txnNumber`.
- **Fix.** Stores track both facts. A front can answer a later statement of a transaction that it has not started only with an
  error, and every such error passes `register_local_abort`, which registers `FollowsAbort`.
- **Test.** `report_the_time_since_an_abort_may_have_been_lost`, `order_limits.refused_statement_after_eviction`.
- **Cost.** After an eviction, more commits get the retryable 251 that all of them got before.
