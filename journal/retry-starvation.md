# A read-modify-write starved beside other writers

- **Found by** model-run stress and transaction tests.
- **Symptom.** A transaction committed only when the other writers of its document stopped, after up to 141 attempts.
- **Cause.** Single writes ignored a retry's slot. New commits kept a waiting retry from getting it. A slot was given while a repair
  job was about to write its range.
- **Fix.** Every commit, including single writes and maintenance, passes `wait_for_contended_keys`. It also waits while a retry is
  queued for its range, until the next slot ends. No slot starts while the range's writer has the write priority, and one such
  writer of another range extends the slot.
- **Failed attempt.** With only that, a model-run check starved an `updateMany` of four contended documents, whose slots were never
  free together. A delayed commit now keeps new slots off all its ranges.
- **Many documents.** The same check starved a transaction that read 200 documents by an index, because each retry protected one more.
  After conflicts on three ranges, a retry now protects all its reads. Protecting one range around them halved the commits of
  clients with scattered reads in a second check.
- **Test.** `crates/transaction/tests/leader/fairness.rs`.
- **Cost.** A write to a contended key can wait for one replication and one slot.
