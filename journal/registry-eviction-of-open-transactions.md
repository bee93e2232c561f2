# Another tenant's sessions aborted open transactions

- **Found by** a model-run check of the session registry.
- **Symptom.** A commit got 251 after another user had run 7,200 large Mongoose transactions in new sessions.
- **Cause.** A commit needs its start in the registry, where large records evicted all others.
- **Fix.** Large records have their own table. Eviction from it discards only the lists of writes, which forbids a rerun.
- **Test.** `keep_the_starts_of_open_transactions_beside_large_transactions`, `session_registry.commit_beside_new_sessions`.
- **Cost.** Up to 32 MiB more on each store.
- **Second fix.** By the table's size, about 100,000 other sessions still evicted an open transaction. Its front now reads
  the record every 500 ms, which makes it the most recently used one
  (`refresh_the_record_of_a_transaction_only_while_it_is_open`). That costs two messages a second to each voter.
- **Not covered.** Over 100,000 sessions of a region that have a transaction open within the same 500 ms.
