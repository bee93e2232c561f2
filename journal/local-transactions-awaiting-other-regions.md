# A new session's local transaction waited for every region

- **Found by** a model-run check of the session registry.
- **Symptom.** With Node.js and asynchronous PyMongo it took 160 ms, always failed with `socketTimeoutMS` 100, and stalled
  for 1 s when another region was cut off.
- **Cause.** The [second fix for split transactions](transaction-on-two-fronts.md) awaited a notice to all regions.
- **Fix.** A start awaits only the regions that have used its session. The others are notified in the background.
- **Test.** `test_new_session_does_not_await_other_regions`, `await_no_region_that_a_session_has_not_used`.
- **Cost.** This undoes part of that fix. A new session's transaction on two databases, through a front of each one's
  region, commits in part if its commit precedes the other region's notice. Until then the committing region has received
  exactly what a local transaction sends. `retries.transaction_through_two_regions` is an expected failure.
  A model-run check showed the same for a used session whose notice the other region has lost in a restart
  (`refused_starts.split_transaction_after_remote_restart`).
