# Bugs: sessions

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## Refuted: an early `Answered` loses one of two equal writes

- **Suspected by** a model-run test of equal writes.
- **Finding.** The 500 ms until `Answered` do start at the store's reply, also if the front then holds its own. That narrows the
  [open window](#one-of-two-equal-writes-was-dropped-when-the-first-ones-front-stopped-or-paused), because `Answered` can only make another attempt fail with 6.
- **Test.** `test_equal_write_is_refused_after_a_crash_that_follows_a_held_reply`.
- **Failed attempt.** With a timer that started after the hold, that test got both writes acknowledged.
- **Cost,** by reading. If a front fails after it has held a reply for 500 ms, a further retry reports an unknown outcome.

## A paused front's transaction could not commit after other sessions had filled the registry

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

## A rolling restart aborted a transaction

- **Found by** a model's run of all tests: `test_rolling_restart_fails_no_command` once got error 251.
- **Cause.** A commit required a majority of stores that remember its start, and each restart emptied one store's part of
  the session registry.
- **Fix.** A store that has restarted, or has become a voter of the directory, copies the records of enough other voters
  to intersect every earlier majority, and then reports readiness. It counts for a commit if those copies cover the
  transaction's lifetime. A front repeats a registration that overlaps the start of a copy, because a reply of the
  previous process must not count.
- **Test.** `test_registry_outlasts_a_rolling_restart`, `count_a_copied_start_only_if_the_copy_covers_its_transaction`.
- **Cost.** A starting store copies up to 96 MiB of records from each other voter. Without progress it delays its readiness
  by 2 s. A store that is being copied delays its shutdown by up to 1.5 s.
- **Failed attempt.** Exempting synchronous PyMongo from the requirement let it commit after a failed statement.
- **Not covered.** Of three stores, one that restarts while another is down has lost its records, which gives 251.

## A first statement got another statement's reply

- **Found by** model-run tests of transactions and of the drivers, and a model-run check of request histories.
- **Symptom.** The Node.js driver marks every statement as the first until one has returned. If `Promise.all` reached
  two fronts, one statement never ran and the commit succeeded. On one front the transaction often failed with 117.
- **Cause.** A store took any second `Begin` for a resend. A front accepted a second `startTransaction` only while the
  first was in flight, and 462 made the driver resend one statement to another front.
- **Fix.** A store compares the statement's id, and after a mismatch keeps the transaction open but uncommittable. A
  front treats any further `startTransaction` as a later statement. A shed first statement aborts its transaction and
  lacks `RetryableError`, unless the driver cannot send two requests at once.
- **Test.** `tests/test_session_identity.py`, `sessions.rs` in `crates/front/tests/front`, and
  `abort_a_transaction_with_two_first_statements`.
- **Cost.** Under overload `withTransaction` reruns the callback, with its own, shorter backoff.

## Equal writes through two regions were missed on a stale route

- **Found by** a model-run test of concurrent writes.
- **Symptom.** Long after a move, two equal writes of a session through two regions both succeeded, and one was stored.
- **Cause.** A write was registered at the home of its cached route, and not again after the redirect.
- **Fix.** Before each delivery, a front registers the write at the home to which it goes, if that has changed.
- **Cost.** One more registration for a redirected write of an asynchronous driver, in parallel with the write.
- **Test.** `test_redirected_write_is_registered_at_the_new_home`, `async_writes.equal_writes_with_stale_route`.
- **Not covered.** A move between the two writes, if the second goes directly to the new home: records do not move with
  a database (`test_write_at_the_new_home_finds_an_equal_write_from_before_the_move`, an expected failure). A store could
  mark a replayed reply, but the new home cannot tell how the first attempt ended, and would refuse real retries across moves.

## One of two equal writes was dropped when the first one's front stopped or paused

- **Found by** a model-run test of the [previous fix](#one-of-two-equal-writes-that-began-a-pymongo-session-was-dropped).
- **Symptom.** Asynchronous PyMongo sent two equal writes of one session through two fronts. The first front got SIGTERM
  1 s later, or paused for 1.5 s. Both writes were acknowledged, and one was stored.
- **Cause.** A front registered `Answered` 2 s after its reply, and the second attempt took 2.3 s of silence for a crash.
  A front that paused before its reply also acknowledged its write afterwards, without looking for later attempts.
- **Fix.** `Answered` follows after 500 ms, and a shutdown's drain waits for it. A write that has taken over 1 s reads the
  registry again, and is judged like a second attempt if another has arrived.
- **Cost.** For Node.js and asynchronous Python: a drain takes a round trip longer (2 s if a home is unreachable), and such a slow write takes
  one more round trip to its home. A retry gets 6 if the reply is lost and the front fails over 500 ms later, before it
  sees a disconnect. That bound was 2 s.
- **Test.** `tests/test_slow_first_attempts.py`, and the cases `slow_first_attempts.equal_writes_with_*`.
- **Second fix.** A model-run test of this change saw a stopping front hold new requests until those 500 ms had passed. It now
  registers its pending answers at once (`front_drains.short_timeout_during_drain`).
- **Open:** the first front crashes, or stalls for 2 s, within 500 ms of its reply. The registry then has an attempt and silence.
  It has the same if a crash loses the reply, and `async_retries.retry_after_front_crash` requires that retry to succeed.
  Only the client knows whether the reply has arrived, and its second request is the same in both cases. Registering `Answered`
  before the reply would end the loss, and give that retry 6. The pause test with `delay_s` 0 is an expected failure.
- **Not covered,** by reading: a slow write whose second read of the registry fails, or finds a higher `txnNumber`.

## One of two equal writes that began a PyMongo session was dropped

- **Found by** a model-run test of concurrent writes.
- **Symptom.** `asyncio.gather` of two equal writes as a session's first operations, both waiting for a connection: both
  succeeded, and one was stored.
- **Cause.** A front took a second attempt for a retry if the session had used every lower `txnNumber`. PyMongo allocates
  its server session lazily and then increments the number once, however many writes have begun, so it leaves no gap.
- **Fix.** Only Node.js keeps that rule. For asynchronous PyMongo and Motor the first attempt's connection decides.
  An attempt that counts as answered now refuses the second only after 250 ms, because a retry after a timeout overtook
  the disconnect in another region and got 6.
- **Cost.** Their retry takes 2.3 s after a front's crash. It reports an unknown outcome if the first front keeps running and
  has not seen the disconnect 250 ms after the retry, as in a one-sided reset: an equal write sends the same messages.
- **Test.** `tests/test_equal_writes.py`, `async_writes.equal_writes_in_new_session`, and `tests/faults/async_retries.py` for
  real retries. Two tests that repeated a write beside its open connection now name Node.js as their driver, and a
  third does so for its retry through another region.
- **Not covered.** Equal writes of these drivers if the first one's connection closes or its front fails. By reading, also if
  the first one is registered and its front then gets the store's reply over 300 ms later than the second one's.
- **Rejected.** `afterClusterTime` does not show that a write follows another of its session object: a concurrent read or
  `advance_operation_time` sets it too, and implicit sessions never do.

## A failed login reported an applied write as not written

- **Found by** a model-run test of the drivers.
- **Symptom.** The retry of an applied commit or write logged in at a cut-off front, and the application got 133.
- **Cause.** A driver reports a login's error as that of the request.
- **Fix.** The login fails with 6 and `RetryableWriteError`.
- **Test.** `crates/front/tests/front/outdated_requests.rs`.
- **Cost.** A first attempt gets that unknown outcome too.
- **Open.** After a password change, the retry's login gets 18. A login does not say that a retry follows, and a wrong password must
  get 18. `retry_logins.write_retry_after_password_change` is an expected failure.

## A delayed attempt ran after its retry had been answered

- **Found by** model-run tests of the drivers and of the promises.
- **Symptom.** A front paused with a `deleteOne` of a user with `autoCreateRegion`. The retry returned 0, because the
  database was missing, and an insert created it. When the front resumed, it deleted the inserted document.
- **Cause.** The front answered the retry from an empty keyspace, so no outcome record stopped the first attempt. For the
  same reason, the retry of an applied deletion returned 0 through another region after a drop.
- **Fix.** Every retryable write creates a missing database, as updates already did, and so gets a record there.
- **The same mistake elsewhere,** by reading. A refusal leaves no record either, so it must have `NoWritesPerformed`, with
  which a driver reports its first attempt's unknown outcome. The label was missing for a full disk (14031), a lost database
  (96), a missing staged database (26) and `max_sessions` (261). Every refusal of a routed write now gets it in one place.
  The retry of a commit already closes the transaction at its store.
- **Test.** The two tests of deletions in `tests/test_dropped_sessions.py`, `crates/front/tests/front/outcomes.rs`,
  `replacements.late_delete_on_missing_database`, `clients.deletion_retry_on_missing_database`.
- **Cost.** Such a user's `deleteOne` creates an empty database. `deleteMany` is not retryable, and creates none.
- **Rejected.** A fact in the session registry reaches no front of another region, and does not survive a restart. A record in
  the catalog's sessions of dropped databases would turn the retry's 0 into an unknown outcome.

## A new session's local transaction waited for every region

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

## A later statement overtook a large one

- **Found by** a model-run check of request histories.
- **Symptom.** A read missed the insert of 70 KB that its transaction had sent before it.
- **Cause.** A message above 64 KiB joined the queue of its session only after a job had parsed it.
- **Fix.** The front reads the session fields first, and the session's later requests wait for the job.
- **Second cause.** The case still failed in 2 of 15 runs on busy cores. The order was that of the workers' reads, so a
  descheduled worker, or a message that took several reads, was overtaken. A paused front shows that for any size.
- **Second fix.** The order is that of the kernel's receive timestamps. A request waits until every worker has polled its
  sockets, and for its user's earlier messages whose remainder the kernel holds.
- **Test.** `tests/test_statement_order.py`, `keep_the_position_of_a_statement_that_a_job_parses`.
- **Cost.** Except with Rust and synchronous PyMongo: a system call per read, and for each request of a transaction a wait of
  at least 0.2 ms and a wake-up of the front's idle workers.

## A backward clock step reversed two statements

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** A read missed its transaction's earlier insert if the wall clock stepped back between them.
- **Cause.** The kernel's receive timestamps come from the wall clock, and it offers no monotonic ones.
- **Fix.** The runtime detects a backward step from the offset to the monotonic clock, and adds it to later timestamps.
  A timestamp that may be from either side of the step, or that precedes the socket's previous poll by over 500 ms, is
  unknown. A request with an unknown time aborts its transaction with 251 if another one of its session is waiting, or a
  message of its user is unread.
- **Test.** `never_invert_two_timestamps_across_a_backward_step`, `abort_only_concurrent_statements_after_a_backward_clock_step`,
  `arrival_order.order_across_clock_step`. That case demanded a commit, which needs an order that the front cannot know. It
  now also accepts that the insert, the read and the commit all fail with a retryable 251. It shifts only the timestamps, so
  only the unit test covers the detection from the offset.
- **Cost.** Those retries, and three clock readings and a lock per read, except with Rust and synchronous PyMongo.
- **Not covered.** A step below 20 µs, and two opposite steps between a request's arrival and its read.

## A statement overtook an earlier one after a pause of the front

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** After a pause of 1.2 s, a read missed its transaction's earlier insert of 4 MB.
- **Cause.** A request waited 1 s for earlier input, and then ran anyway.
- **Fix.** It waits 15 s, and then aborts its transaction with 251.
- **Test.** `keep_the_position_of_a_statement_across_a_pause_of_the_front`,
  `abort_a_transaction_whose_earlier_message_stays_unread`, `arrival_order.order_across_front_pause`.
- **Cost.** A stalled worker delays the transactions on the front's other workers for that long, whatever their `maxTimeMS`.

## A statement overtook one that waited for memory

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** While other uploads filled the user's share of the request memory, a read missed its transaction's earlier
  insert of 1.5 MB.
- **Cause.** A message that waited for memory had no position in the order.
- **Fix.** It has one once the kernel holds all of it, which edge-triggered events of the paused socket report. The user's
  first such message may exceed the share, one at a time per size class, so the wait depends on no stalled upload and
  cannot deadlock with the requests behind it.
- **Test.** `read_an_earlier_statement_although_stalled_uploads_fill_the_memory_share`,
  `report_each_arrival_at_a_paused_client_once`, `arrival_order.order_at_request_memory_limit`.
- **Cost.** A message's session is unknown until it is read. So at its share a user's transactions wait for that user's
  earlier complete messages, except with Rust and synchronous PyMongo, and fail with 251 after 15 s. With TLS, an upload
  that stalls within its last 16 KiB counts as complete until it is read or evicted. Beside 200 concurrent requests of 1.5 MB at a
  limit of 96 MB, the same user's small transaction took about 0.5 s instead of 9 ms, and none failed.

## A statement behind a write with `w: 0` was overtaken

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** With Node.js and no fault, two concurrent updates of a transaction ran in reverse in 14 of 50 transactions.
- **Cause.** A driver reuses a connection as soon as it has sent a write with `w: 0`. The front examined the next message only
  after that write, so until then the statement had no position in its session's order.
- **Fix.** The front reads ahead behind such writes, under the usual memory limits, and a statement takes its position once it
  is read. If it starts within a read, its time is that of the read's last segment, because the first one belongs to the write.
  The writes that were read ahead still run if the client disconnects.
- **Test.** `test_statements_behind_unacknowledged_writes_run_in_arrival_order`,
  `test_unacknowledged_writes_run_after_a_disconnect`, `order_limits.order_behind_unacknowledged_write`.
- **Cost.** Except with Rust and synchronous PyMongo: one more copy of each read, and up to 64 KiB more charged input per
  connection. A session's later requests wait for the writes that precede its statement on that connection.
- **Still open.** A statement behind more than 64 KiB of such writes that have not started has no position until they fit
  (`order_limits.order_behind_unacknowledged_backlog`). Three designs were rejected without an implementation:
  - Reading further removes TCP's flow control, the only one that these writes have, and at the memory limit drops them.
  - Treating the unread input as a statement of any session makes all of the user's transactions wait for each backlog. It
    also deadlocks if a write in the backlog waits for one of them.
  - Aborting once the late statement is read comes too late for a commit that has overtaken it, and recurs in each rerun.

## Concurrent statements ran out of order with a cold connection pool

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** Statements of a Node.js `Promise.all` ran out of order in 1 of 3,632 transactions, and in 3 of 74 beside large
  uploads. Those runs were not traced. New runs showed two causes in the client and a possible one in the front.
- **The driver.** A statement that waits for a new connection is sent after later ones that get an existing connection. With a
  cold pool, six statements ran in another order than that of their calls in over 95% of the transactions. Those of up to 200 KB
  ran in the order of `commandStarted` in all of over 4,000 transactions, also with TLS and beside 250 uploads.
- **TCP.** A later statement overtook one of 1.3 MB in 2% to 36% of the transactions, and rarely one of 400 KB. In all 45 traced
  ones, the client's kernel still had unsent bytes of the earlier statement (`SIOCOUTQNSD`) when the later one was written. The
  front cannot wait for such a message: Node.js sends the session's fields last, so a stalled upload would delay all of its
  user's transactions.
- **The front.** It enabled receive timestamps at the end of a login. Linux activates them asynchronously if no other socket of
  the machine has them, which took 3.9 ms in one measurement. Statements without a timestamp ran in the order of the front's
  reads. That was reproduced only with an injected delay of 1 s: 180 transactions with the kernel's own delay kept their order.
- **Fix.** The client listener requests timestamps from the front's start.
- **Test.** `arrival_order.order_after_first_logins`.
- **Cost.** The kernel timestamps the machine's packets even while the front has only clients of Rust and synchronous PyMongo.

## A message that was rejected before parsing left its transaction open

- **Found by** a model's reading of the front's early refusals. Reproduced on the simulated runtime only.
- **Symptom.** A statement got 146 at `max_request_memory_bytes`, or 17 for its length, and its transaction still committed.
- **Cause.** `reject_input` wrote its reply without `send_failure`.
- **Fix.** If the received part names a transaction, the rejection goes through `send_failure`. The connection closes at once,
  so the reply is omitted if it must wait for the registry. 146 is also omitted if the unread remainder may name a transaction.
- **Test.** `abort_the_transaction_of_an_oversized_message`,
  `refuse_a_statement_at_the_memory_limit_only_if_its_transaction_is_aborted`.
- **Cost.** A network error replaces 146 for an incomplete message whose session fields come last, as with Node.js.
- **Not covered.** No front can abort for a statement whose session it has not read: after a network error or a failed login,
  or in an oversized message whose session fields have not arrived. A callback that catches such an error can commit the others.

## A transaction committed without a statement that another front had refused

- **Found by** a model-run test of the ordering of statements. It was a regression of
  [the commit after an eviction](#a-paused-fronts-transaction-could-not-commit-after-other-sessions-had-filled-the-registry), and in no release.
- **Symptom.** A second front refused an insert of synchronous PyMongo with error 72, and the application caught that. After
  260,000 sessions had evicted the record, the first front committed the other insert alone.
- **Cause.** Stores tracked only the eviction of `Aborted`. For an error other than 251, a front registers in its own region
  only `FollowsAbort` for the next `txnNumber`.
- **Fix.** Stores track both facts. A front can answer a later statement of a transaction that it has not started only with an
  error, and every such error passes `register_local_abort`, which registers `FollowsAbort`.
- **Test.** `report_the_time_since_an_abort_may_have_been_lost`, `order_limits.refused_statement_after_eviction`.
- **Cost.** After an eviction, more commits get the retryable 251 that all of them got before.

## A transaction committed in part after a revoked connection had refused a statement

- **Found by** a model-run check of request histories.
- **Symptom.** After the removal of an unrelated role, a Node.js pool had a revoked and a new connection. One of two concurrent
  statements got 13, the callback caught the error, and the other statement committed.
- **Cause.** A failure aborted its transaction only on a connection with an active login.
- **Fix.** A revoked connection keeps its former user for that purpose. It closes after any failed statement of a transaction,
  so it aborts at most one, and only under its own user name. An unauthenticated connection aborts none.
- **Test.** `abort_only_the_own_users_transaction_from_a_revoked_connection`.
- **Cost.** The refusal waits for the registration of the abort. The registry identifies a session by the user's name, so the
  abort also applies to a user that was dropped and created again, [except with the Rust driver](../drivers/bugs.md#a-transaction-commits-in-part-after-its-callback-catches-an-error-that-aborts-nothing).

## A transaction committed in part after a stopping front had refused a statement

- **Found by** a model-run check of request histories.
- **Symptom.** Of two concurrent statements with `startTransaction`, one got 91 with `TransientTransactionError`. The callback
  caught the error, and the other statement committed.
- **Cause.** The shutdown took every such statement for new work, and refused it before its transaction was identified.
- **Fix.** `send_failure` itself aborts the transaction that a request's session fields name. A stopping front runs a second
  start of a transaction that it has started. It registers the abort of any other before its reply and its exit.
- **Test.** `run_a_second_start_of_an_open_transaction_during_shutdown` and
  `register_the_abort_of_a_refused_start_before_the_reply_and_the_exit` in `crates/front/tests/front/early_refusals.rs`.
- **Cost.** That refusal takes a round trip to the other regions. Silent registries delay it, and the exit, by up to 2 s.
- **Rejected design.** The ordinary registration of an abort forbids an object mapper's rerun if the registry has no start.
  A planned stop would have failed new Mongoose transactions. So unless another front has started the transaction, only
  `Aborted` is registered: `commit_the_rerun_of_a_transaction_that_a_stopping_front_has_refused`.

## A transaction applied an update twice after a rolling restart

- **Found by** a model-run check of the session registry.
- **Symptom.** `withTransaction(() => Promise.all([debit, credit]))` succeeded with one update stored twice.
- **Cause.** The restarted stores lacked the session, so the first statement got 251 at once. The second was still waiting for
  its connection, and the Node.js driver then sent it outside the transaction.
- **Fix.** For asynchronous drivers, that refusal comes 1 s after the statement, when its siblings have been sent.
- **Test.** `delay_the_refusal_of_a_start_until_its_siblings_have_connected`,
  `refused_starts.concurrent_statements_after_rolling_restart`.
- **Cost.** That second, for a transaction on an idle connection after most stores have restarted.
- **Not covered.** The driver's defect remains for slower connections and for other early errors.

## A spare store claimed registry records that it had never received

- **Found by** a model's reading of the registry's recovery. Shown with a unit test, not on a cluster.
- **Symptom.** A store that became a voter after 98 s, and copied 5 s of records, reported that it covered its whole uptime.
  It could then count toward a commit without the transaction's abort.
- **Cause.** A copy could only extend the covered period.
- **Fix.** After a recovery, that period is the longer of the copied one and the time as a voter.
- **Test.** `cover_only_the_copied_period_and_the_time_as_a_voter`.
- **Not covered.** Until its recovery ends, a new voter still reports its uptime to a first statement, and to a store that
  copies from it.

## Another tenant's sessions aborted open transactions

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

## A remote retryable write waited for its home's registry

- **Found by:** A model-run test of the fixes for retries, and the run of all fault cases.
- **Symptom:** A retryable write through another region's front takes 304 ms instead of 152. The case
  `regions.write_repeated_in_new_database` also failed in its setup in 8 of 9 runs, and passed in the other.
- **Cause:** The write first waits for the home's registry, for up to 500 ms. That case cuts off the home's replies, and the logs
  show leader balancing during those 500 ms. So the insert is never applied, and correctly reports an unknown outcome.
- **Fix:** The wait is gone, because [a recreated database refuses the retry by itself](#a-write-ran-again-in-the-next-database-of-its-name).
- **Test:** `reruns.remote_write_latency`, in which the write takes 153 ms. The other case still fails in its setup in about
  1 of 20 runs on busy cores, so CI omits it. In the one such run whose logs were read, leaders were being balanced as the
  case cut off the replies, which would hide a redirect from the front.
- **Cost:** None beyond that of the linked fix.

## A repeated commit of a transaction without changes got 251

- **Found by** a model-run check of request histories.
- **Symptom.** The commit succeeded, and its repetition through another front reported an abort.
- **Cause.** The front commits such a transaction by itself, so the database has no outcome record.
- **Fix.** The front announces the commit to the session registry, which another front reads before it asks the database.
- **Test.** `test_other_front_knows_the_outcome_of_a_transaction_without_changes`.
- **Cost.** One more message to each voter for such a commit, and a local round trip for a recovered outcome.
- **Second fix.** Another region and the Rust clients still got 251, and so did everyone after the loss of the record. While
  a transaction has no writes, its `recoveryToken` now names its front's region, whose registry the other front reads. If
  that is silent, or knows nothing of the transaction, and the database has no record, the answer is 50940 with
  `TransientTransactionError`: nothing was written, and no abort is claimed.
- **Its tests.** `test_other_region_knows_the_commit_of_a_transaction_without_changes`,
  `test_commit_without_changes_is_not_reported_as_aborted`. The simulator accepts the new answer only with its label,
  and only for a commit without writes.
- **Its cost.** The Rust clients' commits without changes are announced too. A recovery through another region takes a round
  trip to the first one, of at most 1 s. After a front's crash, a Rust transaction without writes gets 50940 instead of 251.
- **Rejected.** Answering such a token with success would lose writes, because a driver may hold the token of a statement
  before them (`test_token_from_before_a_write_commits_nothing`). A durable record would make every read-only transaction a
  log write.
- **Not covered,** by reading: a repetition that overtakes the announcement, or the loss of that message alone. The registry then
  knows only the start, and the answer is 251. No stored data differs between the two answers.

## A rerun lost its saves after the stores had restarted

- **Found by** a model-run check of request histories, as a suspicion, and a model-run reproduction.
- **Symptom.** An object mapper's rerun committed without its save if all stores of the front's region restarted before
  the rerun, or were down while the database's home was elsewhere.
- **Cause.** [The check of reruns](../drivers/rerun-without-saved-changes.md) took a missing list of writes for an empty one.
- **Fix.** A transaction whose session object has run another one cannot commit unless the region's own registry knows
  an earlier transaction, or has lost nothing for 120 s. While that registry is silent, an abort has no retry label.
- **Test.** `tests/test_registry_loss.py`.
- **Cost.** One more local round trip for such a transaction. A reused session object can get one 112 without a label
  within 120 s of a restart of most stores or of an eviction, and gets it whenever the directory's majority is silent.
- **Second fix.** A model-run check lost 4 to 10 of 100 saves after two of three stores had restarted: only the survivor had
  the list, and the start's majority could omit it. The front now writes the list back to a majority first, which costs
  a rerun another local round trip (`refused_starts.rerun_after_two_restarts`).
- **Not covered.** By reading: a rerun over 120 s after the restart, or through another region after it.

## A correct retry got error 6 after a pause of the first attempt's front

- **Found by** a model-run test of the [fix for asynchronous PyMongo](#one-of-two-equal-writes-that-began-a-pymongo-session-was-dropped), which caused it.
- **Symptom.** A front paused for 4 s during a write. After `socketTimeoutMS` of 3 s, the retry through another front reported an
  unknown outcome. The write was stored once.
- **Cause.** The resumed front registered the disconnect over 250 ms after the retry, so it counted as an idle timeout.
- **Fix.** A disconnect before the reply is registered as `Rejected`, since that attempt is never acknowledged. A write that has
  taken over 250 ms checks its socket before the reply, because the store's answer can be handled before the disconnect.
  A waiting attempt succeeds at any time once all others are `Rejected`.
- **Cost.** One system call for such a write of Node.js or asynchronous Python.
- **Test.** `test_retry_succeeds_if_the_paused_front_resumes_during_it`, `slow_first_attempts.retry_after_pause_of_front`.

## A retry ran again after its user was recreated

- **Found by** model-run tests of transactions, request histories, drivers and regions.
- **Symptom.** With `dropUser` and `createUser` between a lost reply and the retry, a commit or write was applied twice.
- **Cause.** The key of an outcome record was a hash of the user's id.
- **Fix.** The key covers the name. A write also looks for a record under the old key, and a `recoveryToken` of version
  1 still selects that key.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** A second lookup for a session's first write to a database.

## A retry with a concurrent write's `txnNumber` was stored twice

- **Found by** a model-run test of retries and reruns.
- **Symptom.** One session of Node.js or asynchronous PyMongo sent two writes at once, to two databases. The first one's reply was
  lost, its retry succeeded, and its `$inc` was stored twice.
- **Cause.** Both drivers give each attempt the session's current number. The first database had no record of that number.
- **Fix.** The registry has the hash of a session's previous write to each database, and the databases of its current number. A
  front refuses an equal write with 6, before sending it, if another database has its number and the previous write had a
  disconnect or an error. For Node.js it also suffices that no number is unused, since only a retry can then share one.
- **Test.** `tests/test_equal_writes.py`, `repeated_writes.retry_with_number_of_sibling`.
- **Cost.** Up to four more facts for each session of these drivers, and a local round trip for a write that equals the previous
  one. A session with concurrent writes to two databases can get 6 for an intended repetition after a disconnect or an error.
- **Second fix.** The refusal itself counted as a failed write, so in a model-run test a loop of equal writes never succeeded again.
  It is no longer registered (`false_verdicts.write_pairs_after_idle_timeout`).
- **Open:** a retry that arrives before the other write. The server has then seen a write, a disconnect, and an equal write with
  the next number. A loop of equal increments sends the same after an idle timeout or a front's restart, so a refusal would fail
  it. MongoDB 7 stores that retry twice too. `repeated_writes.retry_with_number_of_delayed_sibling` is an expected failure.
- **Not covered,** by reading: a third write to the first database in between, attempts through different regions, and a front's
  crash unless the driver is Node.js and has left no number unused.

## A restarted store could count toward a commit

- **Found by** a model's reading of the registry client. Shown with a scripted front, not on a cluster.
- **Symptom.** A transaction committed although another front had registered its abort, if one store with the abort had
  restarted and the other one was silent.
- **Cause.** A store counts if it still has the transaction's start. The commit's resend carried the facts of the stores
  that had answered, which gave the restarted store that start.
- **Fix.** A resend has only the original facts.
- **Test.** `never_count_a_restarted_store_that_learns_the_start_from_the_commit`.

## Stored replies had no limit

- **Found by** a model-run review of the size limit, and reproduced by a model-run test.
- **Symptom.** `findAndModify` in many sessions made a database of 20 MB use 1.1 GiB. At 1 GiB all its replies were erased, so another
  user's retry got "unknown".
- **Cause.** Replies count toward no size, and the only bound discarded them.
- **Fix.** They have their own limit: `max_database_bytes`, at least 128 MiB. A write whose reply finds it reached fails with 14031
  and changes nothing. Replies up to 16 KiB get another quarter, and those up to 512 bytes always pass. No reply is erased early.
  The leader keeps an upper bound and measures only at the limit, so no stored format changes.
- **Failed attempt.** Rejecting on the bound refused reused sessions from 75% of the limit, as a model-run check showed.
- **Test.** `crates/transaction/tests/leader/stored_replies.rs`.
- **Cost.** At the limit, a database's single writes wait for a scan of its replies every 10 s. The users of one database share the limit.

## A write ran again in the next database of its name

- **Found by** model-run tests of regions and of request histories.
- **Symptom.** After a lost reply, a front's resend or a driver's retry ran in a recreated or restored database, or
  created a dropped one again.
- **Cause.** A write was routed by name, and its outcome record had gone with the old database.
- **Fix.** A delivery without an answer binds the write to that database. Each attempt of a retryable write registers
  its database in the session registry first. A write or commit that may have been applied to a dropped database gets 6.
- **Test.** `crates/front/tests/front/outdated_requests.rs`, `tests/test_session_identity.py`.
- **Cost.** One more local round trip for each retryable write.
- **Failed attempt.** Counting every resend as unanswered failed first writes whose cached route and leader were both
  stale, and so did cancelling a call to the old home early. A store now says when it has refused a request on arrival,
  and a write waits 3 s for the old home.
- **Second fix.** Model-run checks repeated it through a front of another region, after an eviction, after restarts of
  the stores, and with a paused front's first attempt that a later write had superseded. The registry is only in memory,
  so the guard is now durable. A drop reports the latest `txnNumber` of each session. The catalog keeps them by name for
  35 to 70 minutes, and the next database of the name gets them as outcome records before it serves. The catalog also
  refuses the automatic creation by such a retry. Tests: `tests/test_dropped_sessions.py`,
  `refuse_every_write_of_a_dropped_database_in_its_successors`.
- **Its cost.** About 18 bytes per session in the catalog, and a round trip and a commit more while a switch refuses
  requests. A switch fails with 112 if a database of its name was created, written and dropped after the staging.
- **Not covered,** except by the registry: sessions beyond a name's latest 30,000, and a drop that the catalog or the
  shard has lost with a majority of its disks.

## A duplicate of a claim revived it without its abort

- **Found by** a simulator seed, one of about 5,500.
- **Symptom.** A transaction committed after another front had failed one of its statements, and had registered that at all voters.
- **Cause.** All voters restarted, and two then received a delayed duplicate of the claim. A verification trusted any claim that a store had
  received itself, whatever the store's uptime.
- **Fix.** Only a store's coverage counts, which also removes the distinction between copied and received claims. For synchronous PyMongo the
  required coverage starts at the claim's confirmation, so that a claim which waited for restarting stores can still be verified.
- **Test.** `never_count_a_restarted_store_that_has_received_a_duplicate_of_the_claim`.
