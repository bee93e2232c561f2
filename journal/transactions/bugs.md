# Bugs: transactions

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## Backward steps of the wall clock

- **Found by:** A model-run test of power losses and clocks.
- **Symptom:** Requests that waited for expired documents hung until the clock had caught up. A step also postponed the
  purge of deleted documents by its size.
- **Cause:** A request waited for a step at or after its arrival on the wall clock, and each earlier step restarted its
  limit. Ages were absolute differences of wall clock times.
- **Fix:** A request has a monotonic deadline, and its arrival time follows the clock back. The engine and the sweep use
  a wall clock that advances at least as fast as the monotonic one. A stored time in the future counts as due.
- **Tests:** `answer_a_waiting_request_after_the_wall_clock_steps_back` in the transaction crate, and
  `backward_clock_step_does_not_postpone_the_purge` in the storage crate.
- **Cost:** An extra pass after a restart with a clock that is behind. A step that is smaller than a stored time's age,
  followed by a restart, leaves no trace, and postpones that work by its size.

## A database's commits waited for its long reads

- **Found by** a model-run review of the job queue, and then reproduced on real processes with the default thread settings.
- **Symptom.** On saturated CPUs, 8 databases of one store ran 2 long reads each. A commit that needed a repair took 11.5 s, until
  the reads ended, and an insert into another collection of that database took 11.3 s. With 7 databases they took 0.03 s at most.
- **Cause.** The database's scheduler starts a job with the write priority at once, but the thread pool counted it among the
  database's other jobs. Beyond `query_threads` the pool admitted only databases without a running job.
- **Fix.** The pool counts jobs that block commits separately, and admits them up to its maximum of 8 times `query_threads`.
  The same commit and insert then took 0.03 and 0.01 s.
- **Tests.** `run_a_job_that_blocks_commits_while_its_database_fills_the_query_pool`, which also fails if the job goes to the
  idle class on CPUs with spare time, and `admit_jobs_that_block_commits_up_to_max_count`.
- **Cost.** Up to two more query threads for a database. The store's maximum is unchanged.
- **Not covered.** At that maximum the job still waits for a thread.

## Background steps caused write conflicts

- **Found by** a model-run test of clients and tools.
- **Symptom.** After `drop` or `dropIndexes`, or during an index build, most transactions that repair does not cover failed with 112,
  even those of a database's only client on other collections.
- **Cause.** Each step stores its position in the definitions, which every statement reads.
- **Fix.** Such a commit compares the definitions that it read with the newest ones. They are no conflict if they differ only by
  progress, no build or statistics scan has passed a row that it writes, and it does not write them itself.
- **Test.** `crates/transaction/tests/leader/background_steps.rs`.
- **Cost.** Two lookups at such a commit.
- **Second fix.** The step that publishes an index still caused 112. A new index is now no conflict unless the transaction writes
  its collection, or has run a command that can report indexes. `tests/test_index_publication.py` shows it.

## Two long reads delayed large commits and stopped TTL expiry

- **Found by** a model-run test of the promises on real processes.
- **Symptom.** Beside two slow `find`s of its database, the commit of a 1.2 MB transaction took 5.5 s, until a read ended.
  A query returned a document 4 s after its expiry, with 2,000 documents due.
- **Cause.** The jobs that encode a large commit, run a maintenance step or adopt a schema queued for the database's two
  query threads, behind clients' statements.
- **Fix.** These jobs share one extra thread per database (`start_extra_job`). It does not count toward the two, so a series
  of such jobs cannot starve statements. The job sets `blocks_commits`, so that a full thread pool admits it.
- **Tests.** `encode_large_commits_on_one_extra_thread_beside_long_reads`, `delete_expired_documents_beside_long_reads`, and
  the fault cases `large_commit_beside_reads` and `expiry_beside_reads`.
- **Cost.** A database whose two query threads are busy can use a third, outside the idle scheduling class.
- **Not covered.** Such a job still waits for statement memory. A client's own statement still queues for the two threads.
- **Second fix.** A model-run test of this fix found that a commit still waited beside exactly one long read in a full thread pool,
  because it took an ordinary slot. The extra thread is now used beside any running statement
  (`encode_a_large_commit_on_the_extra_thread_beside_one_long_read`).

## Planned changes ended long transactions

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

## Old versions were counted too low or too high

- **Found by** model-run stress and transaction tests.
- **Symptom.** Slow transactions beside updates or deletions of 900 kB documents took a store past 3 GiB, counted as 1 MiB. Updates of
  one document above 1 MiB ended the database's only cursor, or blocked its writes behind a slow read.
- **Cause.** A key was charged once, at the size of its newest value, although each snapshot can retain another version. Large
  commits were kept whole, and charged once per commit.
- **Fix.** A write records the size of the value that it replaces. A version between the oldest and the newest is charged to the
  latest snapshot that sees it, and passes to the previous one when that ends. Applied large commits move into the per-key history
  in steps.
- **Failed attempt.** Charging the rows of a dropped collection at their size ended cursors that were opened after the drop, as a
  model-run check showed. They count only by their keys.
- **Not covered.** A snapshot also keeps the rows that no checkpoint had written at its start, which count only once they are replaced.
- **Test.** `crates/transaction/tests/leader/old_versions.rs`.
- **Cost.** A hash table entry per read row above 512 bytes. Snapshots that do retain 256 MiB now end, as documented.

## A preempted statement counted as hung

- **Found by** model-run repetitions of `test_withhold_long_statement_only_after_two_leaders_die` on busy CPUs: 1 of 25 failed.
- **Symptom.** A harmless read got 11601 after one unrelated crash of its leader.
- **Cause.** The 250 ms [without progress](../front/bugs.md#a-harmless-statement-was-banned-after-one-leader-crash) were elapsed time. They excluded a wait in
  `sched_yield`, but not a preemption between two yields.
- **Fix.** The worker reads the CPU clock of the job's thread.
- **Tests.** `exclude_a_preemption_from_the_run_time` and `read_the_cpu_time_of_a_job_from_another_thread`.
- **Cost.** One more system call per yield. A statement that blocks without using a CPU no longer counts as hung.

## Abandoned transactions kept a core busy

- **Found by** a model-run test of the session registry.
- **Symptom.** 50,000 open transactions without requests used a core, and tripled the p99 of other transactions.
- **Cause.** Their front refreshed the registry record of each one every 500 ms.
- **Fix.** After each transaction's first refresh, a worker sends about 1,000 a second at most, in equal shares per user.
- **Test.** `bound_the_refreshes_of_abandoned_transactions`, `arrival_order.idle_load_of_abandoned_transactions`.
- **Cost.** Above 500 open transactions on a worker, the interval of the users with the most grows. Their transactions fail
  with 251 if over 100,000 other sessions are used within it.

## Two updates of a large document were never repaired

- **Found by** a model-run test of the transactions.
- **Symptom.** `$push` and `$inc` on one document of 270 kB always failed with 112 beside another `$inc`.
- **Cause.** The undo log, which holds the overwritten document, counted toward the 256 KiB of commands and replies.
- **Fix.** Undo logs have their own 256 KiB. One that does not fit is dropped, and the repair starts at the first statement.
- **Test.** `repair_repeated_updates_of_a_large_document` in `crates/transaction/tests/leader/fairness.rs`.
- **Cost.** Up to 256 KiB more per transaction, which is charged to it.

## A read-modify-write starved beside other writers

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

## A slow write that conflicted blocked all commits

- **Found by** a model-run test of the transactions.
- **Symptom.** Inserts into another collection, and TTL expiry, waited 10 s for the second run of an `updateMany`.
- **Cause.** After one conflict a write took its database's write priority, whatever the keys of the other commits.
- **Fix.** A write that has taken 100 ms reserves only the ranges that its first run read. It is validated as usual. If it conflicts
  again, its third run takes the priority, so that it finishes. One such second run exists at a time; without that limit,
  a model-run check saw one database use 21 query threads.
- **Test.** `crates/transaction/tests/leader/fairness.rs`.
- **Cost.** At most one more run. Commits to what it read still wait: otherwise it could never finish without a conflict.

## One tenant stalled others on its store

- **Found by** a model-run stress test.

| Symptom | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| A sort waited 24 s behind another database's write, although the pool had room. | Only the head of the memory queue was served. | A statement passes a request that older statements keep waiting anyway. That request can wait for one more statement. | `crates/transaction/src/memory/statements.rs` |
| Dropping a database with 200,000 cursors caused elections. | Each pin was removed from the middle of a vector. | Pins are in a B-tree. That alone left a stall of 0.5 s, so the snapshots are freed on another thread. | `crates/transaction/tests/leader/old_versions.rs` |
| 500 `killOp` beside 100,000 transactions caused elections. | Each one listed all operations of the shard. | Waiting requests share one pass, and passes are spaced by 1 ms per 1,000 operations. | `crates/transaction/tests/leader/waiting_requests.rs` |

## A starved repair held a database's commits for seconds

- **Found by:** The promise check at 70% of saturation on 6 cores, with 5 replicas and seed 31, which a model ran.
- **Symptom:** Twice, the writes of one database in a region without a fault waited, for 1.4 and 2.5 s. Its reads continued.
- **Cause:** The slow-request log shows a commit that spent that time in execution, although a repair has 20 ms of CPU time.
  A repair's job could run in the idle scheduling class, which a busy CPU starves for up to 3 s before the job restarts, while
  the database's other commits waited for it. The thread's class was inferred from the code, not observed.
- **Fix:** A job that holds its database's write priority never runs in the idle class.
- **Test:** `let_no_job_that_blocks_commits_wait_for_an_idle_cpu`.
- **Cost:** Such a job takes up to a quarter of a CPU that it shares with a worker.

## One long read ended every later transaction and cursor at the version limit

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

## A store bounded waiting requests only by count

- **Found by** a model-run stress test.
- **Symptom.** 224 updates of 15 MB through 14 fronts took the leader past 3 GiB.
- **Cause.** A database could have 4,096 tasks of any size, and no total counted their commands.
- **Fix.** A command above 4 KiB is charged to its database and its store until its task ends. Beyond their limits a new request gets
  462, and a later statement aborts its transaction with 251.
- **Test.** `crates/transaction/tests/leader/waiting_requests.rs`.
- **Cost.** Fronts resend the refused commands.

## A write outlived its time limit or its front

- **Found by** model-run tests of transactions and of suspected bugs.
- **Symptom.** An update of 2 MB committed seconds after `maxTimeMS`. Another one committed 15 s after its front was
  killed.
- **Cause.** `Cancel` overtook the queued request. A store restarted the timeout of an abandoned request whenever it
  queued it again, and never applied it to a waiting one.
- **Fix.** `Cancel` removes an unsent request and follows a partly sent one. Only a delivery restarts the timeout, which
  covers every request.
- **Test.** `never_deliver_a_request_after_its_cancellation`,
  `cancel_an_abandoned_write_that_has_waited_or_started_again`.
- **Cost.** None.
