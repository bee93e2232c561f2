# Planned changes ended long transactions

- **Found by** a model-run test of the operator's procedures, and a model-run review.
- **Symptom.** A stopping front cut a transaction after 2 s. Balancing ended cursors, and transactions older than 1 s.
- **Cause.** The front's timeout was fixed. A shard counted as drained although old snapshots were open.
- **Fix.** A front waits up to 10 s for transactions that have written and have sent a statement within the last 2 s.
  Balancing transfers a shard with open snapshots only at its last attempt, after more than the default
  `max_transaction_duration_ms`.
- **Test.** `finish_a_slow_transaction_before_shutdown`, `tests/test_long_transactions.py`.
- **Cost.** A leader returns up to 63 s later.
- **Failed attempt.** Holding new requests for the whole wait made other clients time out, as a model-run check showed.
  They get 91 after 2 s, which can also end a slow transaction of the same client.
- **Not covered.** A longer or idle transaction on a stopping front, and one that is open at the last attempt to balance,
  get a retryable error. Without these limits, one client could stall a front's other clients, or prevent balancing.
