# One long read ended every later transaction and cursor at the version limit

- **Found by** a model-run test of the promises on real processes.
- **Symptom.** While one slow `find` ran, its database received `max_database_version_bytes` of writes. Then 50 of 50 new
  transactions failed with 251, and new cursors with 43, until the read ended.
- **Cause.** `evict_old_versions` ended transactions and cursors until the versions were below the limit. The oldest pin
  belonged to a statement in a job, so it ended all of them and freed nothing. A cursor's age also counted from the end of
  its first statement, so transactions with later snapshots ended before it.
- **Fix.** Eviction stops when no transaction or cursor has the oldest pin. Once per second, a database above the limit
  cancels the reads (43) and statements of transactions (251) that have the oldest pin and are at least 1 s old. The minimum
  age spares short reads beside one large deletion. A cursor's age counts from the arrival of its first statement.
- **Tests.** `end_the_oldest_statement_instead_of_later_transactions_at_the_version_limit`,
  `end_the_cursor_of_a_long_read_before_transactions_that_began_during_the_read`, and the fault case `version_limit_beside_read`.
- **Cost.** A read of over 1 s that retains more than the limit now fails, also in its first batch.
- **Not covered.** A slow write outside a transaction is not cancelled, because another delivery of it could succeed after the
  error. Later snapshots survive it at this limit, but by the code they still end if the store's total is reached.
- **Regression.** A model-run test of this fix found that later cursors could then retain versions without a bound, which ended another
  database's cursor. They now end if their own versions exceed the limit
  (`end_later_snapshots_that_themselves_exceed_the_version_limit_beside_a_slow_write`, `tests/faults/evicted_reads.py`).
