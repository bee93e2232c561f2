# A paused front's transaction could not commit after other sessions had filled the registry

- **Found by** a model-run test of the session registry.
- **Symptom.** A commit of synchronous PyMongo got 251 after its front was paused while 260,000 sessions used another one.
- **Cause.** The paused front could not refresh the record, and a commit required the evicted start.
- **Fix.** That driver marks only one statement as the first, so only the record of an abort forbids its commit. A store
  reports since when it has evicted no record of an aborted transaction, and a recovered voter counts if that covers the
  transaction. This does not apply if other stores have stood in for the voters, at the start or at the commit.
- **Test.** `commit_an_evicted_transaction_only_if_it_has_one_start_and_no_abort_was_lost`,
  `report_the_time_since_an_abort_may_have_been_lost`, `arrival_order.commit_after_eviction`.
- **Cost.** 16 bytes more per record.
- **Not covered.** The commit still gets a retryable 251 if an evicted record had an abort since the transaction began, and
  with other drivers, where an evicted record may have held another front's start.
