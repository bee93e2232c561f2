# Bugs: the front

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## A harmless statement was banned after one leader crash

- **Found by** the project's promise check, and reproduced by a model-run test.
- **Symptom.** A read of 1 s got 11601 after an unrelated crash of its leader, and so did identical reads.
- **Cause.** A running time of 250 ms counted as evidence, although a statement that reports progress can be interrupted
  and delays no worker.
- **Fix.** Only 250 ms without a report of progress count, beside 64 MiB of memory and two crashed leaders.
- **Test.** `test_withhold_long_statement_only_after_two_leaders_die`.
- **Cost.** A long statement that crashes a store by other means reaches a second leader, as a short one does.
- **Second fix.** A harmless statement that held 64 MiB was still withheld. Memory now counts only above the share of the
  store's budget that large statements have, 256 MiB by default. The fault case `retries.large_read_after_leader_crash` shows it.
  `test_withhold_large_statement_after_its_leader_dies` demanded the opposite for 70 MB, and now runs with a share of 64 MiB.
- **Its cost.** On a machine with less memory than the budget, a statement that causes an out-of-memory kill reaches a second leader.

## A control command failed with 91 during a rolling restart of the fronts

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** A control command that reached a stopping front failed with `ShutdownInProgress`, although another front served
  and the manual said that drivers retry it.
- **Cause.** Drivers retry error 91 for reads and retryable writes. A command that is sent with `runCommand` is neither. By the source of
  PyMongo 4.21 and the Node.js driver 7.10, they retry it only with `SystemOverloadedError` and `RetryableError`.
- **Fix.** The refusal of a control command has those labels. The code stays 91, so the driver also stops selecting that front.
  The client of the command line switches to the next front too.
- **Remains.** A driver without backpressure reports the error. So does every driver for a write that is not retryable, such as `updateMany`.
  In both cases nothing was written.
- **Tests.** `tests/test_stopping_front.py`, and `resend_a_control_command_to_another_front_after_a_shutdown`.

## A crashed leader was not counted on saturated CPUs

- **Found by** a model-run test suite on a busy machine.
- **Symptom.** A statement that two crashed leaders had held reached a third one. With 9 spinning processes on 3 CPUs, both
  `test_withhold_*` tests of `test_activity.py` failed in 5 of 5 runs. One of them waited for the killed store's exit,
  and so missed the rejection period of 5 s.
- **Cause.** The last thread of a killed process closes its sockets. Every node had a thread of the idle scheduling class,
  and the exit took up to 14 s. The followers elected a leader first, and a front counted only a reset that preceded its resend.
- **Fix.** A thread of the idle class starts with a job, which it gets only while the CPUs have spare time, and exits after
  100 ms without one. A reset within 1 s of the resend counts too. If that convicts the statement, the front cancels it.
- **Tests.** `keep_no_idle_class_thread_without_a_job` and `count_a_crash_whose_reset_arrives_after_the_election`. The two
  unchanged tests then passed in 10 of 10 runs under the same load.
- **Cost.** A statement that needs a query thread after a pause of 100 ms starts one.
- **Remaining.** If the CPUs become saturated while a statement runs in the idle class, a crash can still take seconds to
  show. It then looks like a silent machine, which is not counted. A transaction's later statement gets the new leader's
  abort at once, so it misses any late reset.

## A request to a moved database failed although its front knew the new home

- **Found by** a model-run [promise check at 70% of saturation](../testing/bugs.md#the-promise-check-failed-some-runs-at-70-of-saturation), with seed 33.
- **Symptom.** A first statement on a moving database got 133 after 0.24 s, with a message about `request_timeout_ms`. A store of
  its home and a catalog node had been killed about 0.6 s earlier.
- **Cause.** A front ends a slow call when a lookup returns a newer route, and then looks the route up again. If that second lookup
  failed, it returned the old route and ignored the cache, so the front refused the request. After a catalog election a lookup
  fails at once, while the front knows the new history and its directory does not.
- **Fix.** A failed lookup for an unreachable home returns the cached route if that is newer.
- **Test.** `resend_to_the_cached_home_while_the_directory_is_in_an_older_history` forces that order. Without the fix it gets the
  code, label and message of the original run, which did not record its lookups.
- **Cost.** None.
- **Remaining.** By reading only: if the first lookup shows that the database was dropped and the second one fails, the request
  gets the error of an outage instead of 26.

## A late answer to a probe closed a healthy connection

- **Found by:** A model-run test of the probes of silent connections.
- **Symptom:** A store's answer to a probe arrived after the front had connected to its restarted process. The front closed that
  connection. No client saw an error.
- **Cause:** The process that answered a probe always counted as the newest.
- **Fix:** An answer is ignored if another process of the node has connected since the probe began.
- **Test:** `late_probes.late_proof_after_restart`.
- **Cost:** None.

## A late handshake closed the connection to a restarted store

- **Found by:** a model-run test of the fix in [late-answer-of-an-address-probe.md](#a-late-answer-to-a-probe-closed-a-healthy-connection).
- **Symptom:** a store's last handshake message arrived after the front had connected to its restarted process. The front closed that
  connection. No client saw an error.
- **Cause:** the process whose handshake ended last counted as the newest.
- **Fix:** a worker refuses a connection if it has one to another process of that node whose handshake began later.
- **Tests:** `keep_the_connection_to_a_later_process_after_a_late_handshake_of_the_earlier_one`, and
  `late_handshakes.late_handshake_after_restart`.
- **Cost:** if the refused process is the newer one, connecting to it takes one more attempt.

## A front asked only a paused store for the region's map

- **Found by** CI, where `replacements.paused_store_replaced_at_new_address` failed once: its inserts took 6.2 s, against a
  limit of 5 s. Earlier runs had hidden the bug, because most stalls stay under that limit.
- **Symptom.** After a paused store had been replaced at a new address, the first writes to the replacement's shards waited
  for 1.6 to 6.1 s in 7 of 20 model-run repetitions, which waited for 0 to 25 s before the writes.
- **Causes.**
  1. A router asks one store for the map, and others only if the region has not answered. Answers to calls counted too, so it
     could ask the paused store forever. It learned the new address only once a call was slow.
  2. A worker had one address probe per node. The probe of the new address waited for that of the paused process, which takes 6 s.
- **Fix.** A map query goes to several stores unless a map has arrived since the previous query. Probes are tracked per node
  and address. None of 64 repetitions then took over 0.1 s, and the unchanged case passed 48 of 48 runs within 0.1 s.
- **Wrong guess.** A stall of the disk that CI's tests share. The stall also showed on a tmpfs, and always hit 8 of 24 databases.
- **Cost.** While the queried store is silent, every second query goes to up to five stores, as it already did without calls.
- **Tests.** `query_other_stores_for_the_map_if_one_is_silent_while_calls_succeed` in `routing`, and
  `probe_a_new_address_while_the_probe_of_the_old_one_is_unanswered` in `runtime`. Both failed without the fix.

## Nodes did not find peers at new addresses

**Found.** Model-run tests of the operator's procedures. A paused front never served again after all stores had changed
their addresses. Neither did a region that restarted at new addresses, nor a catalog node that was replaced at one. A
decommissioned store's name, reused in another region, made databases there time out.

**Cause.** Each node had one address per peer, and the stored or cached one always won.

**Fix.** A router alternates between the map's and the topology's addresses while a region is silent. A failed
connection is tried again at the address that the peer last announced, or else at its configured one. A decommissioned
record never replaces a live store's address.

**Tests.** `crates/routing/tests/addresses.rs` and `tests/test_node_settings.py`.

**Cost.** A connection to a peer whose recorded address drops packets takes 1 s longer.

**Second fix.** A front that restarted while the catalog and every configured store were down knew no running node. It now
saves the stores of each new topology in a file, and adds them to its configuration's at the next start. A damaged file, or one
for a configuration without a common node, is ignored. `operations.front_restart_after_store_replacement` passes unchanged.

**Third fix.** In a model-run test, stores that had replaced the founders restarted together at new addresses, and never found
each other. A catalog node now answers a store's announcement with its peers' new addresses, which the store uses while
placement is unreachable (`maintenance.joined_stores_at_new_addresses`).

**Remains.** A front without that file, such as a new one, needs the current stores in its configuration.

## A front never reached the replacement of a paused node

- **Found by** a model-run test of the promises.
- **Symptom.** A paused store was replaced under its name at a new address. A third of the inserts then failed with error 6,
  while the front was ready. After the same replacement of the catalog nodes, control commands failed.
- **Cause.** The kernel keeps a paused process's connections open. A node closed them only when the new process connected to
  it, and no node connects to a front. A newly registered address applied only to later connections.
- **Fix.** If a peer's registered address differs from the one that its connection announced, the worker probes the registered
  one. It closes the connection if another process of that node answers. The change alone closes nothing, because a registered
  address can be outdated, and a closed connection counts as a crash.
- **Cost.** One handshake per changed address and worker, repeated every 1.5 s while nothing answers there.
- **Tests.** `close_the_connection_to_a_process_that_is_replaced_at_a_new_address` and
  `keep_a_connection_if_no_other_process_answers_at_the_registered_address` in `runtime`;
  `replacements.paused_store_replaced_at_new_address` and `replacements.paused_catalog_nodes_replaced_at_new_addresses`.
- **Fixed later.** A replacement [under the same host name](#a-front-never-reached-a-replacement-under-the-same-host-name).
  [A delay of up to 6.5 s](#a-front-asked-only-a-paused-store-for-the-regions-map).

## A front never reached a replacement behind the same proxy

- **Found by:** The promise check at 70% of saturation, with 3 replicas and seed 34, which a model ran.
- **Symptom:** In `resume_replaced_store`, `describeRegion` failed with error 6 for 180 s, although the stores had recovered.
- **Cause:** The paused store and its replacement had one IP address and port, through a forwarder. The fronts kept their
  connections to the paused process, and the replacement became the leader of the placement shard and of two data shards.
- **Fix:** The [probe of a silent connection](#a-front-never-reached-a-replacement-under-the-same-host-name) covers IP addresses too.
- **Test:** `close_a_silent_connection_if_its_ip_address_leads_to_another_process`.
- **Cost:** That fix's handshakes now occur in every deployment.

## A front never reached a replacement under the same host name

- **Found by** reading the [fix for a new address](#a-front-never-reached-the-replacement-of-a-paused-node), and confirmed by a model-run test.
- **Symptom.** A paused store's host name moved to its replacement. 8 of 24 inserts then failed with error 6, while the front
  was ready.
- **Cause.** Only a change of the registered `host:port` started a probe.
- **Fix.** A worker also probes a registered host name once its outbound connection has had no input for 3 s after a write.
  The probe resolves the name again, and closes the connection only if another process of that node answers. Silence of an
  inbound connection starts no probe, because a cached resolution could lead back to the predecessor.
- **Tests.** `replacements.paused_store_replaced_under_host_name`, whose nodes have a private hosts file, and
  `keep_a_silent_connection_if_its_process_answers_under_the_host_name`.
- **Cost.** With host names, one handshake per worker and peer after each such silence, repeated until a process answers. A probe
  of the paused process takes 6 s, which can delay the next one.

## Large replies made a healthy region count as unreachable

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** A backup through a front of another region, at 10 Mbit/s, failed with 133.
- **Cause:** The answers that show a region to be reachable waited behind a window of 8 MiB of reply segments.
- **Fix:** That window starts at 64 KiB, doubles with each round trip, and shrinks while segments wait for over 250 ms.
- **Cost:** The first large messages of a connection take up to seven more round trips. Above a round trip of 850 ms, the window
  stays at 64 KiB.
- **Failed attempt:** The base round trip never grew, so a longer route kept the smallest window. A model-run test of the fix found
  that: `outage_pacing.reads_after_round_trip_increase`.
- **Tests:** `procedures.backup_of_region_behind_slow_link`, `bound_the_delay_of_a_slow_link_and_fill_a_fast_one`.

## Connection resets at two successive leaders withhold a harmless statement

- **Found by** a model-run test of retries.
- **Symptom.** All connections of a leader closed while it held an update, and then those of the next leader. No process ended.
  The update got error 6, and an identical one 11601 for 5 s. No write was lost or repeated.
- **Cause.** Followers campaign on a reset, and `Call::record_reset` counts a reset with a new term as a crash.
- **Open.** No fix was built. The events that reach a router do not identify a peer's process, so a later reply could come from a
  restarted one. Counting only refused connections would miss crashes behind a proxy, or with a prompt restart. Either lets a
  statement that kills stores reach every replica, which is worse. A fix needs a process id in those events.
- **Test.** `repeated_writes.update_during_two_resets` is an expected failure, and does not fail in every run.

## A short burst failed writes

- **Found by:** A model-run load test.
- **Symptom:** During 2 s at 140% of the capacity, 13 to 40 PyMongo writes failed with 462, and transactions took up to
  16 s. Without load shedding none failed.
- **Cause:** The queue held 50 ms of requests. Every other attempt was refused, until drivers had used up their retries.
- **Fix:** The queue grows until admitting it would take 3 s at the measured rate. Only then does the limit of 50 ms
  apply, until a second passes without a refusal. The share of concurrent databases now follows the admitted rate of the
  others: with their arrival rate, a first version gave them too much.
- **Tests:** `queue_a_short_burst_without_refusals` in `crates/admission/src/tests.rs`.
- **Cost:** At the start of a lasting overload, requests wait up to about 3 s. Closed-loop clients above the capacity
  wait instead of being refused.
- **Later:** The simulator's load spikes then caused no 462, and its coverage check failed. The wait became the setting
  `max_burst_wait_ms`. It was first 0 in all layouts with one thread, so that no front with two threads refused anything.
  Each seed now draws 0, 100 or the default. About 3% of the seeds see a 462.
- **A model-run second reading** found two errors, both tested in `crates/front/tests/front/admission.rs`. A stopping front
  exited after 2 s without answering its queue: it now refuses what still waits after 0.5 s. And the reads of closed
  connections still ran: they are now discarded. `maxTimeMS` and revocations were already enforced during the wait, and the
  connection limit bounds the queue. All databases of a shard share the wait, and no refusal comes in a backlog's first second.

## Clients stayed on a front that could not serve

**Found.** Model-run tests of the operator's procedures and of the drivers. A backup hung on a paused front. Half of a
driver's reads failed for as long as one of its two fronts was cut off.

**Cause.** The client had no timeout for a reply. A cut-off front answered `hello` like a healthy one.

**Fix.** While it waits, the client sends `hello` on a second connection, and fails if that gets no answer. A fixed
timeout would end long moves. It then tries that front last; without that, the backup took 182 s. A front without a
revocation proof answers heartbeats 300 ms late, so drivers prefer any faster front. An error would clear their pools,
and hide error 133 behind a selection timeout.

**Tests.** `tests/test_front_failover.py`.

**Cost.** A driver returns to a recovered front only after its average round trip has fallen, which takes a few minutes.

## A stale route outlasted the failure of the old home

- **Found by** model-run tests of regions and of request histories.
- **Symptom.** A moved database failed with 133 after 30 s, indefinitely, while its old shard had no leader.
- **Cause.** Only a redirect or an unreachable region refreshed a route.
- **Fix.** A front asks its directory about slow and timed-out requests, and leaves a home that the database has left.
- **Test.** `crates/front/tests/front/outdated_requests.rs`.
- **Cost.** A batched lookup every 250 ms for each database with a slow request.

## A stalled log reader stopped a front

**Found.** A model-run test of the operator's procedures. With standard error on a pipe that nothing read, a front
stopped after 222 control commands.

**Cause.** Worker threads wrote the log themselves.

**Fix.** Unless the log is a regular file, its own thread writes it. A worker waits 50 ms for its line, and after that
not at all until the reader has caught up. Beyond 64 MiB, lines are dropped and counted and control commands are
refused, so no command runs without its audit record.

**Tests.** `test_front_serves_while_its_log_is_not_read` in `tests/test_node_settings.py`.

**Cost.** A node that exits during a stall loses the queued lines. Refusals are not logged while the queue is full.

## A stalled TLS upload delayed its user's transactions

- **Found by** a model-run test of the ordering of statements by receive time.
- **Symptom.** While an upload lacked the end of its last TLS record, each transaction request of its user waited 1 s.
- **Cause.** A read that yielded no plaintext caused no event, so the front still expected the remainder in the kernel.
- **Fix.** Every read of a connection with receive times causes an event.
- **Test.** `arrival_order.transactions_beside_stalled_upload`.

## A user's large writes delayed its small transactions

- **Found by** a model-run test of the ordering of statements. It was a regression of
  [the order at the memory limit](../sessions/bugs.md#a-statement-overtook-one-that-waited-for-memory), and in no release.
- **Symptom.** Beside 250 writers of 1.5 MB to another region, the same user's local transactions took up to 5.6 s. With 450
  writers of 3 MB they took up to 30 s, and some got 251.
- **Cause.** A statement waited for every earlier message of its user that waited for memory, because any could be a statement.
- **Fix.** It no longer waits for one that is known to belong to no transaction. PyMongo sends a write's command before its
  documents, so the first read shows that. Node.js sends the session's fields last, so the front peeks at the remainder in
  the kernel, once per message.
- **Test.** `wait_for_an_unread_message_only_if_it_may_be_or_precede_a_statement`,
  `wait_for_a_message_at_the_memory_limit_only_if_its_remainder_may_name_a_transaction`,
  `order_limits.transactions_beside_remote_uploads`, `order_limits.node_transactions_beside_remote_uploads`.
- **Cost.** One temporary, uncharged copy of each waiting message, on the worker's thread. A worker starts no further one
  after 8 MiB within 25 ms.
- **Still open.** Statements still wait for large statements of other transactions, for large writes with `w: 0`, and with
  TLS for messages whose session fields come last (`order_limits.node_transactions_beside_remote_tls_uploads`). A record cannot
  be decrypted without consuming it, and a consumed message needs the memory that it waits for. Rejected without an
  implementation:
  - The client's address does not identify a client behind a load balancer or NAT.
  - A shorter timeout only turns the wait into 251, and each rerun meets the same queue.
  - Running the statement anyway restores the wrong order.

## The last writes with `w: 0` before the close of a TLS connection were missing

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** Node.js sent 50 inserts with `w: 0` over TLS and closed its client. One was stored.
- **Cause.** Node.js buffers a TLS socket's writes while an earlier one is in progress, and the driver closes the socket with
  `destroy()`, which discards that buffer. The missing inserts equalled the buffered ones in every run. None was missing with
  PyMongo, without TLS, or after a flush and a `close_notify`.
- **Fix.** None in the front, which never received them.
- **Test.** `order_limits.unacknowledged_writes_before_tls_close`.
- **Kept.** After a TCP reset, the front does discard input beyond what it has read ahead: a client that reset its connection
  deliberately had 766 of 1,500 such inserts stored. Those writes are promised nothing. Reading on after a reset would also
  start requests that their client has abandoned, and keep the memory of a paused upload.

## Ended requests kept a front's memory and threads

- **Found by** a model-run stress test.
- **Symptom.** Timed-out uploads and refused transactions took a front past 2 GiB, timed-out reads of `local` blocked
  its jobs, and one user took 86% of its request memory.
- **Cause.** A command's charge ended with its reply, an aborted transaction kept its unchecked database name, a job
  outlived its request, and each size class had a whole share.
- **Fix.** The charge lasts as long as the command's bytes. An abort drops the name. A request owns the closure of its
  job. A size class above 1/64 of the limit counts the user's other classes.
- **Test.** `crates/front/tests/front/outdated_requests.rs`, `tests/test_front_leftovers.py`,
  `limit_the_sum_of_a_users_size_classes`.
- **Cost.** A user's large uploads can delay its medium ones.

## A write got error 6 through a route from before a drop and recreation

Open. It is a cost of [binding a write to its database](../sessions/bugs.md#a-write-ran-again-in-the-next-database-of-its-name).

- **Found by** a model-run test of the drivers.
- **Symptom.** A database was dropped and created again through another front, and then its former shard's leader was paused. The next
  insert through a front with the old route failed with 6 and no retry label, in 8 of 24 databases. Nothing was lost.
- **Cause.** The delivery to the paused leader has no answer, so it may have been applied, and the write must not reach a later database.
- **Why it stays.** The front sees the same events if the leader applied the write and the drop followed. A resend would then apply it
  twice. These ways to tell the two apart were considered, and none was built:
  - Refreshing the route before each write adds a round trip, and the directory can lag too.
  - The new database's id does not say when it got the name: a restore allocates the id long before its switch.
  - The outcome records that a drop passes on cover only retryable writes of a name's latest 30,000 sessions, so the absence of one proves nothing.
- **Test.** The case `recreations.insert_with_stale_route_at_paused_store` is expected to fail.

## An unparsable statement left its transaction open

- **Found by** a model-run test of transactions.
- **Symptom.** A callback caught the error of a document that was 210 levels deep, and the other statements committed.
- **Cause.** The front failed the request before it knew the transaction.
- **Fix.** It reads the session fields of a rejected message from the top-level elements alone. Every early refusal
  aborts the transaction.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** None.

## A write waited 30 s for its database's former home

- **Found by** a model-run test of concurrent writes.
- **Symptom.** After a move, with two stores of the former home down, an asynchronous driver's write on a stale route was
  applied at once and acknowledged after `request_timeout_ms`.
- **Cause.** The check for equal writes through two regions kept waiting for the registry of the cached route after the redirect.
- **Fix.** The check follows the redirect. The reply waits at most 250 ms for a former home, whose answer still counts: an
  equal write may have run there before the move.
- **Cost.** If the former home is silent, that equal write is missed.
- **Test.** `async_writes.write_during_outage_of_former_home`, `test_redirected_write_finds_an_equal_write_at_the_former_home`.
