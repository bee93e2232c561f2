# Bugs: the catalog

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## A repeated `add-region` with a corrected store name succeeded without effect

**Found.** A model-run test of the operator's procedures. The region's stores still waited for the misspelled name.

**Cause.** A repetition succeeded if any one of its stores was known.

**Fix.** While the region has not answered, a repetition that omits a known store fails, and names that store and
`--lost-nodes`. Replacing the list was rejected: the catalog cannot tell a region that has never run from one that is down.

**Test.** `a_repetition_without_a_store_for_which_the_region_would_wait_fails` in `crates/catalog`.

**Cost.** None.

## `bypassDocumentValidation` prevented automatic creation

- **Found by** a model-run test of regions.
- **Symptom.** A first insert with that option got 26 despite `autoCreateRegion`.
- **Cause.** The front inferred from the required role whether a command adds data.
- **Fix.** It uses the command's name.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** None.

## The catalog's leader stays in a region that reaches only a minority

**Found.** A model-run test of the core. With five regions, the leader's region kept one link, to another catalog node.
Control commands failed until the partition changed. Transactions continued.

**Cause.** Leadership needs only a quorum of catalog nodes, while commands need answers from a majority of the
directories.

**Fix.** Every node already tests which regions it reaches. A leader that has reached no majority for 5 s asks its
followers, and transfers the leadership to one that has reached a majority for as long. Without such a follower it
stays, because no successor could start a history.

**Tests.** The fault case `consistency.revocation_in_partial_partition`, in which commands work again after 8 s.

**Cost.** Two new messages, which are sent only during such a partition.

**Remains.** A leader that reaches a majority stays, even if another catalog node reaches more regions. A region counts
as reached if any of its stores answers, also if its directory has no quorum.

## A catalog node's replacement gets no data while the old process runs

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A catalog node started on an empty disk at a new address while its old process ran. In 6 of 9 replacements,
  the old process stayed the member, and the new one answered `/ready` with 503. After the old process was stopped, the
  catalog had two members for 20 to 23 s, and once for 68 s. Nothing was lost. Under `6d89d5c` it had not recovered after 100 s.
- **Cause,** by reading. A peer keeps connections to one process of a node, and the address that was announced last. The old
  process reconnects and displaces the replacement, which ends its founding queries at the first answer and has no heartbeat.
- **Not fixed.** Two designs were considered, and neither was implemented, for lack of time to test it:
  - Repeating the founding query until the snapshot arrives. Each process's connection closes those of the other, so the
    transfer could be interrupted repeatedly, and the old process would be cut off as a voter meanwhile.
  - Preferring the process that appeared last. An empty process that was started by mistake would then
    displace a healthy voter before its registration is committed.
- **Test.** `operator_limits.catalog_replacement_beside_predecessor`, expected to fail. It depends on a race.

## A delayed `dropDatabase` deleted the next database of its name

**Found.** A model-run test with a proxy that delayed a client's requests by 4 s. The drop timed out, another client
dropped and created the name, and the first drop then arrived.

**Cause.** The front ordered a command from its arrival, and the client's disconnect was delayed too.

**Fix.** A request is sent after the previous reply on its connection, so the front orders it from the catalog's
position at that reply. If the name has had a command since, the front answers 391, `ReauthenticationRequired`. PyMongo
and the Node.js driver then log in again and resend the command by themselves, which proves that the client still waits.
The command line resends it too.

The first fix also refused a repetition that conflicted again, and a model-run test saw error 391 reach applications during
catalog restarts and on slow links. A repetition is now ordered from its arrival, unless it arrives over 1 s later than its
login suggests.

**Second fix.** Bulk commands and other drivers had been left out, and still lost the database.

- A bulk command with a refused item answers 391, and the connection keeps the other items' results for the repetition.
- Other drivers get 133 with the labels of an overload, which drivers with backpressure retry. 391 does not suit them. By
  their source, Go refuses it for SCRAM and Rust needs an explicit mechanism; Java and C# resend, but were not run.
- `$clusterTime` carries the position, so a client is not refused for its own command on another connection.
- Drops and user commands are checked however short the delay. A refused repetition gets 133, so no application sees 391.
- The catalog does not order commands on regions. One that follows an idle second is always repeated.

One attempt took any next command of the same kind for the repetition. The simulator, which no longer repeats after a second
391, caught that. A model-run test of the second fix then found more:

- A refusal that reached the application left a reserved position. The application's next command took it, which let a
  late drop through, and it blocked retries on other connections and a slow bulk repetition. Now only a driver's own
  repetition of a single command gets one.
- The switch of a restore was not checked at all.
- The delay was measured from the last bytes read, not from the last reply, and a login's allowance applied without a login.

**Tests.** `tests/test_delayed_commands.py` and the fault cases of `command_order`. The simulator times out the drops of all its clients.

**Cost.** A command that follows another connection's command on its name, or a catalog election, costs a login and a
second round trip to the catalog. Command monitoring and the audit log show the refused attempt. With a driver that neither
resends nor has backpressure, a correct program gets 133 if another client's command, or an election, followed its last reply.

**Remains.** A create, move or `applySchema` that would get 133 is ordered from its arrival if that is within 1 s of the
connection's previous reply. A delayed request has the same bytes as a concurrent one, and applications send these
concurrently. One test is expected to fail. Other drivers' commands on regions are not checked.

## A user without roles committed a transaction

- **Found by** the project's promise check, and explained by model-run tests of request histories, regions and drivers.
- **Symptom.** A commit that had timed out succeeded when it was repeated 20 s after the revocation. The retry of an
  applied commit got 13.
- **Cause.** A repeated commit skipped the check of the credential, as did a front's own resends. A revoked connection
  refused a commit without regard to earlier attempts.
- **Fix.** Every delivery checks the credential, and a call in flight is cancelled once it fails. After a revocation a
  repeated commit only asks for the outcome. If that is not allowed it gets 6. The refusal of a retryable write
  has `NoWritesPerformed`, so that a driver reports the first error.
- **Failed attempt.** A refused login had that label too. Model-run tests found that Node.js, Go and PyMongo then report an
  applied commit with it. A login does not say which request follows it, so it has no label, and the retry of an applied
  write or commit can fail with 18.
- **Test.** `crates/front/tests/front/outdated_requests.rs`.
- **Cost.** `withTransaction` repeats such a commit for up to 120 s before it reports the unknown outcome.

## Catalog nodes that 0.1.0 dropped never voted again
A model-run test of upgrades found it. After `--lost-nodes` on 0.1.0 and an upgrade, the catalog kept one voter.

**Cause.** The leader added missing catalog nodes only if the membership recorded an override, which 0.1.0 did not write.

**Fix.** It adds every missing node of the catalog's own list. It costs nothing.

**Tests.** `tests/test_dropped_catalog_nodes.py` starts on data directories that 0.1.0 wrote after an override. With 6d89d5c that cluster never
becomes ready. The case `upgrade_after_catalog_override` needs a build of 0.1.0.

## A node that joined under a store's name disturbed that store's region

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** After a second region had added a `store-3` too, writes in the first timed out. A front of that name took
  the store's replicas down.
- **Cause.** A node's id is the hash of its name, which was checked only against the configuration file.
- **Fix.** Placement does not register a store whose name the topology lists in another region, and that store exits. A
  node refuses a front that has the name of a connected store.
- **Tests.** `maintenance.store_name_of_another_region`, `test_front_with_the_name_of_a_joined_store_is_refused`.
- **Cost.** A decommissioned store's name is free in other regions only once the catalog has recorded its removal.
- **Failed attempt.** The front was to exit at its first topology. It never received one, because its connections and the
  store's kept replacing each other.
- **Later.** [Two stores that join before the catalog has recorded either](#two-regions-registered-one-store-name).

## A delayed duplicate of `createIndexes` ran again

- **Found by** a model-run test with delayed links between nodes.
- **Symptom.** A `createIndexes` that had changed nothing, or had failed, took effect after a later `dropIndexes`.
- **Cause.** `create` and `createIndexes` got no outcome record unless they wrote, so a front's resend counted as new.
- **Fix.** Every write gets a record. On a full disk the leader remembers such a command, and rejects its duplicates.
- **Test.** `never_run_the_duplicate_of_a_write_that_changed_nothing`.
- **Cost.** Repeating these commands at an application's start costs a log entry each.

## A refused change of a region could run later

**Found.** A model's review of the code; a unit test confirmed it. It was not reproduced on processes.

**Cause.** A refusal left its reservation valid, so a delayed duplicate of the request was evaluated again.

**Fix.** A refusal makes its reservation outdated.

**Tests.** `a_duplicate_of_a_refused_change_does_not_run_later` in `crates/placement`.

**Cost.** None.

## An early login revoked a new user's connections

**Found.** A model-run test of the core. Valid connections got error 13 if another client had tried to log in just
before `createUser`.

**Cause.** The front ordered answers by the control feed, which a creation does not advance. So the catalog's older
answer, that the user was absent, replaced the user.

**Fix.** An absence counts only if it follows the creation of the cached user in the names feed. Otherwise the lookup is
repeated.

**Tests.** `crates/catalog/tests/simulation/lookup_tests.rs`.

**Cost.** None.

## A draining store with a damaged cluster view exited

- **Found by:** a model-run test of recent fixes. 6d89d5c does not have the bug.
- **Symptom:** a store that was being decommissioned, whose name another region had reused, restarted before its peers with
  a damaged `cluster-view`. It exited with "choose another --name", and shards that needed its vote stayed down.
- **Cause:** the name check took the absence of the region's map as proof that the store had not joined.
- **Fix:** if the view is damaged, or is missing beside replicas, the router ignores a topology with the conflict until the
  map has arrived. The answer to a later heartbeat repeats the topology, which is then checked.
- **Test:** `defer_the_name_check_until_the_map_arrives` in crates/routing/tests/addresses.rs.
- **Cost:** such a store uses its configured topology until it has the map.

## A database in a loading region lost its name

**Found by** a model-run test of the operator's procedures (moves), and a model's search for the same mistake (creates).

**Symptom.** A database was moved into, or created in, a second region whose directory was still loading. After the loss of
the first region and the catalog its data survived, but its name gave error 26.

**Cause.** The majority of two regions is the first alone, so no surviving directory held the name.

**Fix.** A queued move starts only once a directory outside its source holds the database's creation, whose position follows
from its id. With exactly two regions, a create or a restore is acknowledged only once its home's directory holds it.

**Tests.** `lost_first_region.move_into_loading_region`, and the three tests of a loading region in
`region_addition_tests.rs`, which force the order.

**Cost.** With two regions, these commands wait for the second region's directory, and can time out during a long load. A move
directly after a create can start one round trip later. A waiting move also delays those behind it in its queue.

**Lead.** `regions.move_back_after_catalog_loss`, whose setup needs a move to start within 0.6 s, sometimes gave ERROR on
loaded cores, both with and without this fix. To limit the delay, a directory's answer resumes the queue at once. The cause was
the setup: it paused the target's stores before the catalog had learnt their shards, so the move stayed queued in 6 of 24 runs,
however long the test waited. With a database in the target first, it started in 48 of 48.

**Limits,** from the code. Users, and the names of the lost region's databases, are still lost if no other directory has
loaded them. For a restored database, a move waits for its staged name, not for the later switch to the final one.

## A cut-off front reported the current password as wrong

**Found.** A model-run test of the core. A login with a password that had changed during the isolation got error 18.

**Cause.** The front trusted its cached verifier without a revocation proof.

**Fix.** Such a login fails with 6. Error 133 would tell a driver that is retrying an applied write that nothing was
written.

**Tests.** `test_cut_off_front_does_not_report_a_new_password_as_wrong` in `tests/test_front_failover.py`.

**Cost.** A wrong password gets 6 too while the front is cut off.

## Two regions registered one store name

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A `store-3` joined each of two regions during a catalog pause, and writes in both failed from then on. A
  decommissioned store that restarted after another region had reused its name caused elections there.
- **Cause.** A node's id is the hash of its name, so the two stores received each other's messages and replaced each other's
  connections. The [check at a join](#a-node-that-joined-under-a-stores-name-disturbed-that-stores-region) reads the topology, which learns of a store seconds later, and it
  exempts registered stores.
- **Fix.** Once the topology lists a name in two regions, the later region decommissions its store, under the usual rule that
  enough stores remain. Placement refuses a decommissioned store whose name another region uses, once no shard lists it, and
  that store exits. A node keeps one address per name and region and tries each, so it reaches the store that remains.
- **Cost.** The two stores disturb each other until one has exited, and again briefly at each restart of the refused one. A dead
  store that is not decommissioned also counts as the name's owner: in a model-run test, an upgrade therefore decommissioned a
  healthy store of a later region.
- **Tests.** `admin_tools.concurrent_stores_with_one_name` and `admin_tools.decommissioned_store_with_reused_name`; two in
  `placement`'s `service/tests.rs`; `reach_a_store_whose_name_was_last_registered_in_another_region` in `runtime`.
- **Rejected,** by reading. An immediate exit can take a shard's quorum away. A reservation of the name in the catalog would
  keep a region from adding a store while the catalog is unreachable.
- **Not covered,** by reading. If the later region has too few stores without its own, the operator must remove one of the two.

## A running front did not follow the catalog to new addresses

- **Found by:** A model-run check of the catalog's fixes.
- **Symptom:** After the catalog nodes had changed their addresses one at a time, control commands failed with 133 or 6
  until the front restarted.
- **Cause:** The topology kept the addresses of the founding. Nodes learned new ones only from inbound connections, and
  no catalog node connects to a front.
- **Fix:** The catalog's leader publishes in the topology the address that each catalog node announces for itself. Another
  node's configuration is never the source, because it may be outdated.
- **Tests:** `tests/test_catalog_addresses.py`.
- **Remains:** If all stores and catalog nodes move at once, a running front knows no live address, and must restart.
- **Cost:** One more version of the topology for each changed address.

## Other drivers got error 133 after a catalog election, and for commands that changed nothing

- **Found by** a model-run test of the order of commands.
- **Symptom.** A driver that does not resend after error 391 got 133 for its first control command on a connection that had been
  idle during a catalog election, even on a new name. So did a `createDatabase` for a database that another client had just created.
- **Cause.** The leader kept the [position of each name's last command](late-commands.md) only in memory, so every earlier position
  conflicted with a new leader. And a conflict was refused without a look at what the command would do.
- **Fix.** A conflicting command that would change nothing runs, because its order cannot matter.
- **Undone.** Storing each name's position in the commit of its command removed the error after an election, but
  [could lose a database](../recovery/bugs.md#a-delayed-drop-deleted-a-confirmed-database-after-the-catalog-restarted-on-old-disks).
- **Remains.** A command that would change a name gets 133 if an election, or another client's command on that name, has followed
  its connection's last reply.
- **Rejected.** Refusing such a create, move or `applySchema` also within 1 s of the last reply made the expected failure
  `test_briefly_delayed_creation_of_another_driver_does_not_undo_a_later_drop` pass. But a delayed request has the same bytes and
  timing as a prompt one that was sent later, so correct programs without any fault would get 133.
- **Tests.** `test_other_driver_is_not_refused_for_a_command_that_changes_nothing`. The case `command_order.new_names_after_election`
  is expected to fail.

## A client got error 133 for its own earlier command if a front's clock was ahead

- **Found by** a model-run review of the [order of commands](#a-delayed-dropdatabase-deleted-the-next-database-of-its-name).
- **Symptom.** A driver that does not resend after error 391 created a database on one connection, and got 133 for its drop on another.
- **Cause.** `$clusterTime` carries the catalog's position between a client's connections, and a driver keeps only the highest time.
  After a reply of a front whose clock was ahead, it ignored the positions in other fronts' replies.
- **Fix.** The reply to a control command has at least the seconds of the request's `$clusterTime`.
- **Test.** `test_other_driver_is_not_refused_after_a_reply_of_a_front_whose_clock_is_ahead`.

## A bulk command reported a refusal for items that it had created

- **Found by** a model-run test of the core.
- **Symptom.** At a stopping front, `createDatabases` failed with 91 and `NoWritesPerformed`, although some databases existed. With a
  second front the driver ran the command again, and `createUsers` reported 51003 for its own users. The new tests also showed errors 18
  and 13 after a revocation, and 51003 after a login of over 10 s.
- **Cause.** If [one item may be late](#a-delayed-dropdatabase-deleted-the-next-database-of-its-name), the others run, the reply is 391, and the connection keeps
  their results for the driver's repetition. The front treated that repetition and its login as new requests.
- **Fix.** The connection remembers that it has unreported results. A stopping front waits up to 2 s for the repetition and runs it.
  Any other refusal of it or of its login, and a repetition that arrives after 10 s, becomes error 6, an unknown outcome.
- **Cost.** A shutdown can take 2 s longer. The audit log has the original refusal, not the 6.
- **Tests.** The `partly_executed` tests of `tests/test_delayed_commands.py`, and the case `async_writes.bulk_creation_at_stopping_front`.

## Adding a region stopped all others

**Found.** Model-run tests of the regions and of the operator's procedures. After two `addRegion` commands on a cluster
of one region, or one while the first of three was down, every front answered 133.

**Cause.** A region counts in every majority from its registration, before its stores run.

**Fix.** `addRegion` fails with 133 unless the regions that answer are a majority of the new list. Counting only started
regions would break the intersection on which revocations rely.

**Tests.** `crates/catalog/tests/simulation/region_addition_tests.rs`.

**Cost.** While the first of three regions is down, none can be added.

## Region identity

### Problem

A region's id was its position in `regions`. A store that restarted with two entries swapped adopted the catalog's
topology, kept its wrong id, joined the other region's placement shard and stored that region's documents.

### Options

| Option | Result |
| --- | --- |
| Derive the id from the name | Ids are in every shard id on disk, and 16 bits collide. |
| Compare the lists in the handshake | Neither side can tell which is wrong, and two regions that are both configured as the next one pass. |
| Store the id in the data directory's identity | It does nothing for an empty directory, and pins a wrong id at the first start. |
| **Compare with the catalog's topology, and accept no replica of another id** | Chosen. |

Only a wrong id of the node's own region is fatal. If any difference were, adding two regions in another order than
the shared configuration lists them would stop every node of the cluster.

A store answers no probe for another region's shard, so a misconfigured founder creates no group before it learns the
topology and exits, and its empty directory stays usable.

## A region that was added before an upgrade refuses its first start after it

- **Found by** a model-run test of upgrades.
- **Symptom.** Its stores wait with "the region has held data".
- **Cause.** Earlier releases' catalog nodes did not record which regions had started, so the
  [guard against a second founding](../recovery/second-founding.md) counts all of them.
- **Failed attempt.** Commit b224fcf let the founders proceed if the catalog's complete log of names had no database of the region. A
  model-run test of that change then founded a region a second time that had run without a database, and wrote to the second copy
  (`store_names.upgrade_of_unused_region_without_volumes`). It is reverted.
- **Open.** The old releases stored nothing that separates a region that never started from one that did. The changelog's upgrade steps now ask for a healthy cluster.
- **Test.** `maintenance.region_registered_before_upgrade`, an expected failure.

## A repeated `createDatabase` waited for unrelated names

**Found by** a model-run test of the fix in [names-in-a-loading-region.md](#a-database-in-a-loading-region-lost-its-name).

**Symptom.** With two regions, of which the second was full or had just paused, repeating the create of one of its databases
failed with 262 after 30 s.

**Cause.** The reply waited until the home's directory held the whole names feed, and the majority no longer counted.

**Fix.** If the home's directory holds the creation and the majority is ahead of it, the reply waits for the majority. Always
waiting for the majority would block the command during an outage of the first region.

**Tests.** `directory_waits.repeated_create_in_paused_region`, and the two tests `a_repeated_create_*` in
`region_addition_tests.rs`.

**Limit,** from the code. After a catalog election the creation's position is only bounded by the start of the new history. If
the home's directory has not reached that, the command still fails with 262.

## A paused front resent a write without a revocation proof

- **Found by** a model-run check of the catalog's fixes.
- **Symptom.** A front that resumed after more than 10 s delivered a pending write, although it could not know whether
  its user still existed.
- **Cause.** Requests wait briefly for a missing proof, and meanwhile the router resent calls without any check.
- **Fix.** The router asks the front before each resend, and skips calls that have expired.
- **Test.** `never_resend_a_write_before_an_expired_proof_is_renewed`.
- **Cost.** A resend waits for the next proof.

## The catalog did not log a region that only its configuration lists

**Found by** a model-run test of the fix in [catalog-disks-from-before-add-region.md](../recovery/bugs.md#a-catalog-on-disks-from-before-add-region-revived-a-password).

**Symptom.** The configuration listed a second region before `add-region`, and the only region was created again. The intact
catalog served nothing after its restart, and logged `awaited_regions=[]`.

**Cause.** The catalog waits for every configured region, but the log listed only those of the stored topology.

**Fix.** `awaited_regions` includes the regions that only the configuration lists.

**Test.** `awaited_regions_include_those_that_only_the_configuration_lists`.

**Open bug.** The wait remains, and `directory_waits.recreation_before_add_region` shows it. The catalog's disks, its
configuration and the reports equal those of a catalog on disks from before `add-region`, which would revive passwords if it
served. Restarting the catalog nodes without that region in the configuration ends the wait.

## A write was acknowledged while its database's create still waited

**Found by** a model-run test of the fix in [names-in-a-loading-region.md](#a-database-in-a-loading-region-lost-its-name). The bug is older than that fix.

**Symptom.** A create in a loading second region was pending or had timed out, and a write through the first region's front was
acknowledged. The first region and the catalog lost their disks before the load ended. The name then gave error 26.

**Cause.** `start_creation` published the route and sent `Step::Create` at once. Only the reply waited for the home's directory.

**Fix.** With exactly two regions, the catalog sends `Step::Create` only once the home's directory holds the route. A new leader
waits again. A drop does not wait: it replaces the deferred creation's completion, so a full or loading directory keeps no name taken.

**Tests.** `a_database_serves_only_after_the_second_region_holds_its_name` and `a_drop_does_not_wait_for_the_directory_that_a_creation_awaits`
in `region_addition_tests.rs`, and `directory_waits.write_during_pending_create`.

**Cost.** With two regions, a create or the staging of a restore takes one more round trip between the catalog and the home. While
the home's directory loads or is full, the new database's requests, and all commands on its name except a drop, wait and can time out.

**Limits,** from the code.
- With one region or more than two, the shard and the directories still learn of a database in parallel. Losing its name there
  takes the loss of the catalog and of every directory that has received the route.
