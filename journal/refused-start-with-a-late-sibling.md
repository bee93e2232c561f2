# A transaction applied an update twice after a rolling restart

- **Found by** a model-run check of the session registry.
- **Symptom.** `withTransaction(() => Promise.all([debit, credit]))` succeeded with one update stored twice.
- **Cause.** The restarted stores lacked the session, so the first statement got 251 at once. The second was still waiting for
  its connection, and the Node.js driver then sent it outside the transaction.
- **Fix.** For asynchronous drivers, that refusal comes 1 s after the statement, when its siblings have been sent.
- **Test.** `delay_the_refusal_of_a_start_until_its_siblings_have_connected`,
  `refused_starts.concurrent_statements_after_rolling_restart`.
- **Cost.** That second, for a transaction on an idle connection after most stores have restarted.
- **Not covered.** The driver's defect remains for slower connections and for other early errors.
