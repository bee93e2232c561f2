# Abandoned transactions kept a core busy

- **Found by** a model-run test of the session registry.
- **Symptom.** 50,000 open transactions without requests used a core, and tripled the p99 of other transactions.
- **Cause.** Their front refreshed the registry record of each one every 500 ms.
- **Fix.** After each transaction's first refresh, a worker sends about 1,000 a second at most, in equal shares per user.
- **Test.** `bound_the_refreshes_of_abandoned_transactions`, `arrival_order.idle_load_of_abandoned_transactions`.
- **Cost.** Above 500 open transactions on a worker, the interval of the users with the most grows. Their transactions fail
  with 251 if over 100,000 other sessions are used within it.
