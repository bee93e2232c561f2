# Bugs: recovery from lost disks

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## After a catalog loss, `describeDatabase` and `createDatabase` answered wrongly

**Found.** A model-run batch of the simulator with `OverrideStores,OverrideCatalog,Pause`: 1 of 1,500 seeds. `describeDatabase`
named the source of a lost move as the active home, so the checker did not expect the target's override to lose commits.

**Cause.** Only commands confirmed the home with its shard. They also took "not here" for a confirmation, so a repeated
`createDatabase` succeeded for a name without data.

**Fix.** During the scan, `describeDatabase` confirms the home too, and `createDatabase` of a name without data fails with 96.

**Tests.** `a_description_names_the_target_of_a_lost_move_before_the_scan` and
`a_repeated_creation_fails_if_the_catalog_has_lost_the_first_midway` in `crates/catalog`.

**Cost.** For 4 minutes after the loss, `describeDatabase` fails while the home does not answer.

**Remains.** Listings show the old home until the scan. After it, `createDatabase` no longer checks for data.

## A catalog on disks from before `add-region` revived a password

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** The catalog started on such disks, the first region was created again, and the added one was paused. A revoked
password worked.

**Cause.** An empty directory counts once all regions have reported, and the stored topology listed only that one.

**Fix.** "All regions" also covers those that only the leader's configuration lists. The catalog cannot address such a region,
but the empty directory copies from it when it returns, and the catalog recovers from that copy.

**Tests.** `empty_directories.catalog_copy_without_added_region`,
`a_catalog_on_old_disks_waits_for_a_region_that_only_its_configuration_lists` and
`a_catalog_on_old_disks_serves_once_its_configuration_omits_the_lost_region`.

**Cost.** If the majority depends on an empty directory and the extra region has no data, the catalog waits until its nodes
restart with a configuration that omits the region.

**Limit.** If the configuration is as old as the disks, nothing shows that the region exists.

## Refuted: `OverrideCatalog` together with `ReplaceCatalogDisks`

**Lead.** `scripts/simulate --seeds 80 --faults OverrideCatalog,ReplaceCatalogDisks` failed 7 seeds, all with "no recovery".
The simulator never draws both faults itself.

**Cause.** The faults overlap. One empties all catalog disks. The other, which has already chosen its survivor, destroys two of
the three nodes before the group forms again. In all 7 seeds the remaining node logs "the first start needs all configured
nodes", and names the other two.

**Verdict.** This is outside the promises: an override needs a survivor with data, and an empty catalog forms once all its
nodes run. The simulator restarts lost nodes only after its clients have finished, and those wait for the catalog. The 7 seeds
ended before their final checks.

## The catalog waited without limit beside a recreated and an overridden directory

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Of three regions, the first was created again, the second was down, and the third had a quorum override. An
intact catalog that restarted served no command until the second region returned.

**Cause.** The catalog waited for the empty directory to copy from a peer. Its only peer ignored `GetPosition` until the
catalog's first push.

**Fix.** An overridden directory answers with `is_unconfirmed`. Its peers copy from it, but count it toward no proof.

**Tests.** `empty_directories.recreated_region_beside_overridden_directory`, and
`an_intact_catalog_serves_beside_a_recreated_and_an_overridden_directory`, which also checks that no front serves before
the catalog does.

**Cost.** From the code: a catalog that has lost its disks also stops waiting in this state. It then lacks what the override
lost and only the unreachable region holds, as with the lagging peer of `users_after_copy_of_lagging_directory`.

## The catalog waited for a snapshot load that only it could continue

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Of three regions, one was down, a new one had part of a snapshot, and the third lagged behind that snapshot. A
new catalog leader served nothing until the first returned.

**Cause.** The loading directory reported sequence 0 and did not count. The lagging one could not supply the remaining pages.

**Fix.** While no loss is evident, a directory also counts if its `highest_sequences` reach every reported position and the
catalog holds them (`is_load_covered`). After the load it would count too, and the catalog would copy nothing from it.

**Tests.** `first_pushes.snapshot_load_*` and `an_intact_catalog_continues_a_snapshot_load_that_no_directory_can`.
`a_catalog_behind_a_snapshot_load_waits_for_its_source` checks the limit of the rule.

**Cost.** None known.

## A sole voter started without its later commits
A model-run test of durability found it. After `--lost-nodes` and one flipped bit in the first frame of the log, the store started
and served 846 of 990 acknowledged documents.

**Cause.** The start looked for sole voters only in the frames before the corruption.

**Fix.** It also reads the memberships of the checkpoints and of the intact frames after the corruption. A jump of the term there
shows an override whose membership is unreadable. A sole voter also refuses a log whose oldest needed segments are missing.
Damage in the last frame remains indistinguishable from a torn write.

The first version also refused a replica that had gained peers since its checkpoint, as a model-run test of the fix showed. Such a replica
now starts. If its surviving state names only itself, it becomes a tombstone that its peers refill.

**An interrupted repair.** A second model-run test made that start fail on a log write. The frames that showed the peers were gone and the
tombstone was not written, so the next start refused. An empty marker file now records the peers before any frame is removed.

**A missing newest segment.** The remaining log was well-formed, and a sole voter served it. Another marker now names the newest segment and
its length, before that segment's first frame is acknowledged. Without free space or descriptors the marker waits for a later frame, so that
a drop still commits. [The catalog nodes' record](#a-former-sole-voter-serves-an-old-disk) covers a log directory that is missing altogether.

**Cost.** After corruption, the start reads the rest of the log. One directory sync per segment delays a commit.

**Tests.** `lost_frame_tests.rs`, `tests/test_sole_voter_disks.py`, and the case `interrupted_repair_of_former_sole_voter`.

## A database on a lost shard could never be dropped or restored

**Found.** A model-run test of the operator's procedures. A region that had gained shards lost all its disks and was created
again with fewer. `restore --drop` then failed for 6 of 16 databases. So did a shard without a survivor after `--lost-nodes`.

**Cause.** A drop waits for the home to log it, and nothing declared a shard lost. The catalog also kept placing databases on
the former shards while the new region had none.

**Failed attempt.** The catalog ended a deletion whose shard the region did not list. That lost a database in one simulator seed, through
a store's partial list, and then [lost writes when the shard returned](#a-dropped-database-served-again-and-was-never-erased-if-its-lost-shard-returned). It was undone.

**Kept.** An empty list of open shards replaces the old one. The scan for lost moves asks only the confirmed leader. A region gives up a data
shard whose stores are all dead, decommissioned and named in some store's `--lost-nodes`, and lists it again if it gets a leader.

**Fix.** When a drop or a restore waits for a shard that its region does not list, the catalog *fences* that shard: it publishes it in the
control feed, like a revocation. Fronts then forget their routes to it and send it nothing. Once every front has the fence or has lost its
revocation proof, the name is freed, and the drop becomes an entry of the names feed, which survives a loss of the catalog's disks. If the shard gets a
leader again, it executes those drops, and only then loses its fence. `dropDatabase` also ends a creation that waits for such a shard.

**Cost.** The first drop on each lost shard takes about 10 s. The other databases of a returned shard serve only after the catalog has
removed the fence. The catalog asks for the region's shards once a second while a fence exists. A front that starts, or has missed changes of the control feed,
needs one more lookup and 100 ms for its proof. The dropped database's sessions are lost with the shard, so only the session registry stops a
retry from running again in its successor. Entries and the node protocol have new variants, within their unreleased versions.

**Open.** A drop [still waits](#a-database-whose-unfinished-move-needs-a-lost-shard-cannot-be-dropped-open) for a lost shard that the database's unfinished move needs.
A creation before the new region's directory has answered can be [placed on a former shard](../backup/bugs.md#a-restore-just-after-a-regions-second-founding-staged-copies-on-shards-that-no-longer-existed), and must be dropped.

**Tests.** `tests/test_lost_shards.py`, `lost_change_tests.rs` in `crates/catalog`, `send_nothing_to_a_fenced_shard`, and the cases
`procedures.restore_of_lost_region` and `lost_shards`.

## A restart without `--lost-nodes` forgot the declared loss

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** An empty catalog waited for a paused region. When the recreated region's stores restarted without the flag, it
founded a new cluster with the revoked initial root password.

**Cause.** The directory derived `is_unverified` from its process's arguments.

**Fix.** A leader that runs with the flag while the names feed is empty stores the new row `declared_loss`. It does so at its
start, because the restart can precede the first claim. The first change of the names feed deletes the row. No existing row or
message changes. The [later fix](#empty-nodes-founded-a-new-cluster-beside-a-silent-region) also prevents the symptom.

**Tests.** `first_pushes.restart_without_lost_nodes_flag` and
`a_declared_loss_survives_a_restart_without_the_flag_before_the_first_claim`. The expected debug output in `format_tests.rs`
has the new field.

**Cost.** One row.

**Unexplained.** The case's control failed once with this fix, on loaded cores: no password was revived, but reads still timed
out 10 s after the region had resumed. Its logs were not kept. The failure did not recur in 26 runs with the fix, nor in 18
without it.

## A delayed drop deleted a confirmed database after the catalog restarted on old disks

- **Found by** a model-run test of the core. The [fix of error 133 after an election](../catalog/bugs.md#other-drivers-got-error-133-after-a-catalog-election-and-for-commands-that-changed-nothing) had introduced it.
- **Symptom.** The network delayed a `dropDatabase` by 12 s. Its client gave up, confirmed the database with `createDatabase`, and wrote.
  All catalog nodes then restarted on copies from 2 s earlier, and the drop deleted the database.
- **Cause.** A new leader trusted the stored position of each name's last command unless a directory showed a loss of commits. A command
  that changes nothing is in no feed, so no directory showed it.
- **Fix.** That part is undone: every position from before a leader's start conflicts.
- **Rejected.** The directories could report the latest position that was pushed to them. But a reply does not wait for that push, so
  the gap would only shrink. Waiting would not help where the directory is on the same old disks.
- **Cost.** After an election, a control command on an idle connection costs PyMongo and Node.js a login, and other drivers get 133 once.
- **Tests.** `an_order_from_an_earlier_leader_always_conflicts`, and the case `async_writes.delayed_drop_after_catalog_loss`.

## A drop did not erase the copy of a lost move

**Found.** A seed of the simulator, in a model's review of its allowances.

**Cause.** The catalog and the source had both lost the move, so nothing redirected the drop. The scan then found the
target's copy without a route, and left it.

**Fix.** While it scans, the catalog records each drop, and repeats it at any shard that still serves that database. A missing
route alone deletes nothing. Reading this code showed two more errors, both fixed:

- The scan did not look for a database under `NAME*ID`, so it never recorded a lost move of one.
- The merge of a lost restore deletes the staged name before it adds the final one. An overridden shard that asked in
  between was told that the restored database had been dropped. That answer now waits for the merge.

**Tests.** In `crates/catalog/tests/simulation/lost_change_tests.rs`: `a_drop_reaches_a_move_that_only_its_target_knows`,
`a_lost_move_of_a_recovered_database_is_found` and `a_restored_database_is_not_reported_as_dropped_while_its_lost_switch_is_merged`.

**Cost.** One permanent row of 24 bytes for each drop during a scan.

## A database whose unfinished move needs a lost shard cannot be dropped (open)

- **Found by** a model's reading of the [fence for lost shards](#a-database-on-a-lost-shard-could-never-be-dropped-or-restored). Shown in the catalog's simulation, not on real processes.
- **Symptom.** The drop times out and the name stays taken, if the source is lost before the catalog knows the move's decision, or the
  target after it. Nothing is lost or answered wrongly. With a lost target before the decision, or a lost source after it, the drop ends.
- **Cause.** A drop first ends the move, and only the steps `Create` and `Drop` can be deferred behind a fence.
- **Why it is open.** No fix was tried. A lost source may have decided the move, so the target's copy may serve, and a returned target may give the
  database back to the source. The catalog must therefore drop the copy on the reachable shard in every state of the move before it frees the name, and
  that needs a new operation of the data shards. Deferring only the lost shard's drop would let a front with the other route use a dropped database.
- **Tests.** The expected failures `a_drop_frees_the_name_of_a_database_whose_undecided_move_has_lost_its_source` and
  `a_drop_frees_the_name_of_a_database_whose_decided_move_has_lost_its_target`. Their control is `a_drop_frees_the_name_of_a_moving_database`.
- **Decision.** It stays open. The fix changes the protocol of the data shards and the catalog's handling of every move state, and the last
  shortcut for a missing shard [gave a database two homes](#a-dropped-database-served-again-and-was-never-erased-if-its-lost-shard-returned). The present error loses nothing.

## A dropped database served again, and was never erased, if its lost shard returned

- **Found by** a model-run check of [an attempted fix for lost shards](#a-database-on-a-lost-shard-could-never-be-dropped-or-restored), which caused it.
- **Symptom.** After an acknowledged drop or restore, the shard's stores started again. A front with the old route read the dropped documents and
  acknowledged writes to them, and the region copied them to new stores.
- **Cause.** The catalog ended the drop without the shard, but a front keeps a route until its shard refuses it.
- **Fix.** The attempt is undone. A drop now ends without its shard only after [every front has a fence](#a-database-on-a-lost-shard-could-never-be-dropped-or-restored) for that shard.
- **Failed attempts.** Repeating the drop when the shard returned erased the data, but the shard served until the catalog reached it. Ending drops only
  in a region that was created again still lost an insert when its former stores started. A sound fix must invalidate every front's route first.
- **Tests.** `test_cached_route_to_a_returned_shard_serves_no_dropped_database`,
  `no_front_uses_an_unlisted_shard_from_a_drop_until_the_shard_has_executed_it`, and the cases `lost_shards.cached_route_to_returned_shard` and `cached_route_to_forgotten_shard`.

## A database cannot be dropped if its shard and the placement shard are lost

This bug is open. No fix was attempted.

- **Shown by** a model-run test of `--lost-nodes` with six stores and three replicas.
- **Symptom.** The three stores of the placement shard are lost, and they also hold all replicas of some data shards. After the other
  stores restart with `--lost-nodes`, `decommissionStore` fails, and each `dropDatabase` on such a data shard fails with 262.
- **Likely cause.** The catalog [fences a shard](#a-database-on-a-lost-shard-could-never-be-dropped-or-restored) only once its region no longer lists it. That needs the
  placement shard, which, unlike the directory, is not created again.
- **Test.** `open_issues.drop_without_placement_shard`, an expected failure.

## One old disk made the two current catalog nodes exit after a restart of all three

- **Found by** a model-run check of the disk fixes.
- **Symptom.** The catalog had recovered on empty disks, and one node got its earlier disk back while all were down. It was elected, and
  the other two exited with a message that told the operator to empty them.
- **Cause.** A vote compares only terms and indexes, and the earlier history had the higher term.
- **Fix.** A vote carries the voter's last committed position and its history id. A winner whose log contradicts most voters' commits, without
  an override that explains it, exits instead and keeps its data.
- **Tests.** `elect_no_replica_whose_log_lacks_the_commits_of_a_restarted_majority`, and `tests/test_remounted_disks.py`.
- **Cost.** Three numbers per vote. The shard waits until that node runs on an empty disk, as it waits for every replica after a restart of all.
- **Not covered.** A candidate that has truncated its log beyond the voters' commits cannot compare them, and still wins.

## An empty `--lost-nodes` created a region again

- **Found by** a model's reading of the code, and then reproduced.
- **Symptom.** Founders on empty disks with `--lost-nodes=`, as an unset shell variable produces it, created a region that
  had held data again, without its databases. Without the flag they wait, because the disks may only be unmounted.
- **Cause.** The argument parsed as one empty name. Founding and the directory only ask whether the list is empty.
- **Fix.** A list of only blank names becomes the empty list when the node starts. Other lists stay unchanged: a store
  compares them with the recorded list, so removing a blank name could apply a declaration a second time.
- **Test.** `declare_no_loss_without_a_node_name` in `src/node.rs`, and `operator_limits.empty_lost_nodes`.
- **Cost.** None.
- **Remaining.** Any other name still counts as the declaration, even a misspelled one: `open_issues.misspelled_lost_node`,
  an expected failure. No fix was attempted.

## A replaced directory served again, with a dropped user and a dropped database

- **Found by** a model-run test of the [fix for lost directories](#a-region-without-a-replica-of-its-directory-could-not-create-or-drop-databases), which caused it.
- **Symptom.** After a power loss, the lost stores and a front started first. A dropped user logged in, a dropped database served, and an
  acknowledged insert into it was gone once all nodes were up.
- **Cause.** After an ordinary override, the restarted replicas wait for the survivor. A replaced directory has none, so its replicas were all voters,
  elected a leader, and gave proofs without the later revocations and fences.
- **Fix.** A directory's leader is *confirmed* once placement has answered its process and knows no later term. The lost stores cannot elect a
  placement leader, because that shard had a survivor. An unconfirmed leader answers no lookup, gives no proof and counts toward no other directory's, until it has caught up
  with a push from the catalog. The catalog never counts it when it acknowledges the control feed, since the replacement might lack that change.
- **Cost.** It applies only while the placement shard has had no leader since the start of the directory's leader. Revocations, schemas and other changes
  of the control feed then need a majority among the other regions to return. If the catalog has been unreachable since that leader's election too, the directory
  gives no proof, and a cluster of one region serves nothing. A directory's position has a new field, within the unreleased node protocol.
- **Failed attempt.** Withholding only the proof stopped the reads and writes, but the dropped user still completed a login.
- **Rejected.** Requiring placement's answer alone would stop transactions after a power loss from which one store of the placement shard does not return.
- **Limit.** As with any override, lost stores that run and are cut off keep serving the fronts that reach only them, once the catalog has reached them.
- **Tests.** `a_directory_that_placement_has_not_confirmed_proves_only_what_the_catalog_has_sent`, and the cases
  `returned_directory.former_directory_starts_first` and `restart_without_placement`.

## A front served the cluster that replaced its own

**Found.** A model-run test of the operator's procedures rebuilt the stores and the catalog on the same addresses, and
left a front running. One tenant read another's documents, and a user of the old cluster could still log in.

**Cause.** Every cluster starts at history 1, so its database and user ids repeat, and the front took the new cluster's
proofs for its own. No handshake had `cluster_id`.

**Fix.** The handshake compares `cluster_id`. That misses a rebuild under the same id, so each history also has a random
nonce. Two histories belong to different clusters if their oldest common number has different nonces. A front then
exits. The catalog and the directories ignore a region that has outlived its cluster.

A model-run test then rebuilt a cluster within the 8 s of a paused front's proof, and a pending `deleteMany` reached another
database. So the counter in database ids now starts at a value that the nonce gives, one of 2^39.
The same test showed a pending `dropDatabase` dropping the new cluster's database of that name. So each control command
carries its front's history, and a catalog without that history does not execute it
(`a_command_of_another_cluster_is_not_executed` in `ordering_tests.rs`). A pending listing has no such check.

**Tests.** `crates/catalog/tests/simulation/identity_tests.rs`, `tests/test_replaced_cluster.py`, and
`reject_another_cluster_id_on_both_sides` in `crates/runtime`.

**Cost.** The history row has format version 2. Each proof and lookup is about 10 bytes longer.

**Remains.** A front notices a rebuild under the same `cluster_id` at its first answer from the new directory, or else
stops when its proof expires after 8 s. After more than 64 catalog elections no common number is left; the front then
refuses requests but does not exit.

## A lost change overrode a later command

**Found.** Model-run tests of the regions and of earlier leads. After a catalog loss, a returning region's old drop
removed the next database of that name, and its timed-out `dropUser` or `updateUser` undid an acknowledged update.

**Cause.** A deletion in the feed names no database, and the merge guessed. A user recorded only its revocations, not
which update had set which field.

**Fix.** The catalog asks a database's home before it removes or restores a name. That also keeps a second region from
restoring a dropped name, or a staged name whose expiry would drop the live database. Comparing positions in the feed
would have missed both. A user has a version per field: a lost update applies only to fields that nothing has set since,
and a lost drop only to a user without a later update.

**Tests.** `crates/catalog/tests/simulation/lost_change_tests.rs`.

**Cost.** Entries have format version 2, and a directory's metadata row version 3. A home that does not answer delays
the merge by 10 s per 1,024 changes, and its name is kept.

## A region without a replica of its directory could not create or drop databases

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** `--lost-nodes` left the placement shard a survivor, but the directory none. Commands on that region's databases failed
  indefinitely, and in a cluster of one region no front served.
- **Cause.** Placement created the directory only with the region.
- **Fix.** A directory is a copy of the catalog. Once all its stores are dead and newly named in `--lost-nodes`, placement assigns it to one store,
  which starts an empty group as if after a quorum override: its term is 2^20 higher, and it gives no revocation proof until the catalog has refilled it.
  Returning replicas are removed or rebuilt, and placement ignores their leader's reports. A flag that merely stayed among a store's arguments has no effect,
  because its nodes may have returned and now only be cut off.
- **Cost.** The heartbeat has a new field, within the unreleased node protocol. The directory returns only after `placement.dead_store_timeout_ms`.
  As with any override, lost stores that still run keep serving the fronts that reach only them.
- **Limit.** A store that has started again, even on an empty disk, is not dead. The operator must stop the directory's stores and declare them lost again.
- **Tests.** `test_region_creates_databases_after_its_directory_had_no_survivor` and `replace_a_directory_only_after_a_recent_declaration`.

## A missing file made a region count as created twice

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** After one store had restarted without its `founding-id` file, no store of the region was ready.
- **Cause.** Data without that file was taken for that of an earlier release, whose id is 0.
- **Fix.** A second file records that the first has existed. A missing id is then learned again, like a damaged one.
- **Tests.** `take_a_missing_founding_id_for_an_upgrade_only_without_the_marker`, `maintenance.missing_founding_id_file`.
- **Cost.** One file per worker. The loss of both files still looks like an upgrade; emptying that store ends it.

## A former sole voter serves an old disk
A model-run test of restarts found it. A store's disk was copied while it was the only voter. After the region had gained two more
voters, the store returned on that copy while they were down, and served data without the later commits.

**Cause.** The copy's membership names only this store, so it is a quorum by itself.

**Fix.** The copy is byte for byte the disk of a sole voter that has merely restarted, so the record must be elsewhere. A sole voter reports its
applied position to the catalog nodes every 100 ms, up to the entry that adds a second voter, and every other replica once per start. They store it
under the disk's id. A restarted sole voter elects itself only once a majority of them knows no later entry. A node that names itself
in `--lost-nodes` skips the check through a quorum override, so the catalog confirms its databases.

A model-run check found two faults in that. The leader's answer alone sufficed, although a rebuilt leader has no reports; it now takes a majority
of the catalog's voters. And the override needed the catalog that it was meant to do without; a node that names itself now elects itself normally if no
catalog node has objected within 2 s.

**Remains.** A copy is accepted if the catalog nodes that answer have stored no report since it was taken: it is younger than the last report,
they were unreachable ever since, or their disks are as old. Closing that would make every commit wait for a second node, which is a second replica.
The catalog's own sole voter is not checked, and recovers from the directories.

**Cost.** A sole voter restarts without a majority of the catalog only if it names itself. Each store thread sends one small message per second to each catalog node.

**Tests.** `tests/test_sole_voter_disks.py`, and the case `old_disk_of_former_sole_voter`.

## An override waited for a replica that no longer existed
One simulator seed in 1,200, run by a model, found it. A shard stayed without a leader after `--lost-nodes`.

**Cause.** The survey kept the highest log position that each node had ever reported. The best survivor then learned that it had been
removed, and the others waited for it until the override expired.

**Fix.** A lower position replaces one that has not been repeated for 5 s. It costs nothing.

**Test.** `test_override_proceeds_after_the_preferred_survivor_has_lost_its_data`.

## A database was reported as lost while its create was pending

- **Found by** a model-run test of the fix in [write-during-a-pending-create.md](../catalog/bugs.md#a-write-was-acknowledged-while-its-databases-create-still-waited), which turned
  a narrow, older race into a likely one.
- **Symptom.** In a region that had once had a quorum override, a request during a database's creation got 96, with the advice to
  drop the database. Nothing was lost.
- **Cause.** Such a shard answers `Lost` for every unknown database, and the front reported the second such answer for one route.
- **Fix.** The front then sends `Query::ConfirmCreation`, which is pending while the catalog has a `Step::Create` for the database.
  Only a `Lost` for a delivery after that confirmation becomes 96.
- **Tests.** `wait_for_a_pending_creation_instead_of_reporting_a_loss` in the front's `outcomes.rs`,
  `a_deferred_creation_is_confirmed_only_after_its_shard_has_the_database` in `region_addition_tests.rs`, and
  `deferred_creations.deferred_creation_after_override`.
- **Cost.** Version 3 of the node protocol, which is unreleased, has one more query. A true 96 takes two more round trips to the
  catalog and one to the shard.

## A recovery from a lagging directory revived a dropped user

The [explicit bootstrap](explicit-bootstrap.md) has closed this, by giving up the recovery below unless the operator asks for it.

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Regions 1 and 2 acknowledge a `createUser` and a `dropUser` that region 3 misses. Region 1 and the catalog lose
their disks while region 2 is unreachable. The new user is lost, and the dropped one works until region 2 returns.

**Cause.** The recreated directory counts toward the catalog's majority once it has copied region 3.

**Failed attempt.** After an evident loss, a directory that had reported an empty feed did not count. That fixed the Rust test
below, but failed three others, because the catalog then never serves until region 2 returns or is created again. It is also
incomplete: a leader whose first claim follows the copy never sees the empty feed, so `ClaimReport` would need a new field.

No rule can both serve and be safe here. The reachable nodes are in the same state as in a run without the two commands, in
which region 3 is current and `a_recreated_directory_counts_once_it_has_copied_the_surviving_one` requires the catalog to
serve. A fix must give up that recovery.

**Tests,** both expected to fail: `a_dropped_user_stays_dropped_after_a_recovery_from_a_lagging_directory`, which CI runs, and
`empty_directories.users_after_copy_of_lagging_directory`.

## A recreated directory counted toward revocation proofs

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Of three regions, the third missed a `dropUser`, the second was paused, and the first was created again while
the catalog restarted. The dropped user logged in and read documents for about 5 s.

**Cause.** The recreated directory copied the lagging one, and the two formed a proof's majority, although the first had lost
the revocation that it had acknowledged. The catalog's first push used to arrive sooner. The earlier fix delayed it by 5 s.

**Fix.** A directory that starts without a metadata row counts toward no proof, its own or a peer's, until its first push.
It must then reach that push's control sequence, as after a quorum override. This does not depend on `--lost-nodes`. Until
the push, it can prove through a majority of other regions. The new row `awaiting_first_push` preserves the state across
elections. No existing row changes, and a directory of an earlier release, which lacks the row, counts as before.

**Tests.** `empty_directories.dropped_user_beside_intact_catalog`, and the two tests `a_recreated_directory_counts_toward_*`
in `empty_directory_tests.rs`, which force the order. The expected debug output in `format_tests.rs` has the new field.

**Cost.** While the catalog is down, a new or recreated region that has never heard from it completes no majority.

**Remains.** If the catalog's disks are lost too, it recovers from the lagging directory and pushes that position:
`empty_directories.users_after_copy_of_lagging_directory`.

## Replacing lost stores left most shards with one replica

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** After `--lost-nodes`, two new stores received four shards each and no more.
- **Cause:** A dead store stayed in each target as a learner. The map's voters change only without learners, so finished copies counted against
  `max_copies_per_store` for ever.
- **Fix:** Copies are counted from the voters that the leader reports. It costs nothing.
- **Tests:** `count_no_finished_copy_of_a_shard_whose_learner_is_lost`, and the case `replacement_of_lost_stores`.

## `--lost-nodes` acted at every start
A model-run test of operations found it. The flag stayed in the unit's arguments after a recovery. At a later power loss that store
started first, overrode the quorum again, and the two replicas with the newest commit were discarded.

**Cause.** Nothing recorded that the declaration had been carried out.

**Fix.** The file `lost-nodes` holds the names, and the shards that have not recovered since. Only those are overridden, so an
interrupted override can be repeated. Without the file, as after an upgrade, no shard is overridden. The first version
exempted only shards with a recorded override, and a model-run test of upgrades lost commits: 0.1.0 records none, nor do later shards.

The simulator showed that a shard can also recover without an override and need one after the next restart. So it stays eligible
while a minority of its voters is declared lost and none of those has started again.

A second model-run test kept the flag on the only founder of a region that had grown to three stores. The founder started first
on an empty disk and created the region again, because the disk had held the only record that the flag was spent. The catalog nodes now
record the names with which each store has held data, and an empty founder ignores the same names. The case is `empty_founder_with_stale_lost_nodes`.

**Cost.** Declaring the same nodes lost a second time needs one start without the flag in between.

**Tests.** `tests/test_repeated_override.py` and `test_empty_founder_ignores_lost_nodes_with_which_it_has_run_before`.

## A lost directory was not created again if the survivor restarted

- **Found by** a model-run test of the [fix for lost directories](#a-region-without-a-replica-of-its-directory-could-not-create-or-drop-databases).
- **Symptom.** The survivor started twice with the same `--lost-nodes` within `placement.dead_store_timeout_ms`. A cluster of one region then served nothing.
- **Cause.** Only the first process knew that the declaration was recent.
- **Fix.** The file `lost-nodes.time` records the time of the first start with these names, and later starts report the age from it.
- **Cost.** One more small file, which earlier releases ignore.
- **Limit.** A declaration still expires 2 minutes after that timeout, because the named stores may have returned since. After a longer downtime of the
  survivor, the operator must declare them again.
- **Tests.** `test_directory_is_created_again_after_a_second_start_with_the_same_lost_nodes` and `returned_directory.survivor_restarts_before_new_directory`.

## A lost database timed out instead of failing with 96

**Found.** A seed of the simulator, in a model's review of its allowances.

**Cause.** A deposed leader logged the return of a move that its successor had completed, and an override committed that entry.
Requests went back to the source, which had released its copy and answered "not here". Fronts retry that.

**Fix.** A request for the epoch after a shard's move away proves the return, so a shard without a copy answers "lost".
Undoing the return at the target had failed: its record has no name, which the catalog needs.

**Test.** `report_the_loss_if_the_override_has_committed_the_return_of_a_completed_move` in `crates/transaction`. It expected
the answer from the target, and now follows the redirect as a front does.

**Cost.** None.

## Overridden shards never served again after another region gave up a new shard

**Found.** A model-run batch of the simulator with `OverrideStores,AddStore,CrashGroup,DecommissionStore,ConfigureRegion`: 1 of
700 seeds. Moves into the overridden region never ended.

**Cause.** The scan for lost moves listed a shard that had lost a founder. Its region then gave the shard up, but the scan kept
asking it, and confirmed no home in any other region.

**Fix.** The scan stops asking a silent shard that its region no longer lists.

**Tests.** `the_scan_does_not_wait_for_a_shard_that_its_region_has_given_up` in `crates/catalog`.

**Cost.** None.

## An overridden shard waited for its own answer

- **Found by:** A model-run review of the simulator, with only the faults `OverrideStores,OverrideCatalog,Pause`: two seeds
  of about 350. It was not reproduced on processes.
- **Symptom:** A database never served again, and its moves stayed queued.
- **Cause:** The catalog and a shard had both lost a move away and back. The catalog then named the shard as the source of
  the move to itself. The ownership check asked the source for its copy, and that request waited for the check.
- **Fix:** The check ignores such a source, and serves the older copy.
- **Test:** `keep_the_old_copy_if_the_catalog_has_lost_the_source_of_its_return` in `crates/transaction`. Both seeds passed too.
- **Cost:** The true source is unknown and is not asked, so a newer copy that it has not released yet is not used.

## Two histories with equal terms were spliced

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** All stores, or all catalog nodes, ran once on empty or old disks and then got their real disks back in turn. One tenant read
  another's documents, a dropped user logged in, and databases were replaced by empty ones.
- **Cause:** The group repeated the terms and indexes of the commits that it had lost. Logs match by term and index, so a returning replica
  appended the second history to the first. Empty stores also created a region again without being told to.
- **Fix:** The first entry of the second history registers a random incarnation, so the registrations at an index identify the history. Each
  append carries them as one number, and a difference is a conflict: the node exits and keeps its data. Founders also need `--lost-nodes`
  once a catalog node knows that the region has held data. Random term jumps were not chosen, because the returning log would often have the higher term.
- **Later:** A model-run check returned a disk with a higher term, which told the two healthy nodes that they were superseded. Only a
  recovered replica now says so (`stop_only_the_replica_that_returns_with_another_history_and_a_higher_term`). If all nodes restart together with
  such a disk, [the election checks it](#one-old-disk-made-the-two-current-catalog-nodes-exit-after-a-restart-of-all-three).
- **Cost:** 8 bytes per append.
- **Tests:** `append_nothing_to_a_log_of_another_history_with_equal_terms` for empty and old disks,
  `test_empty_stores_do_not_create_a_region_that_has_held_data`, and the cases `remounted_data_directories` and `catalog_disk_from_before_recovery`.

## A superseded instance blocked every election

- **Found by** a model-run batch of the simulator: seeds 100519 and 101207 at 95bb486.
- **Symptom.** A replaced process resumed after the other two voters had restarted. It kept running, and the shard never got a leader.
- **Cause.** The restarted voters need every vote, and ignore a superseded one. Since [the fix for a returning disk](#two-histories-with-equal-terms-were-spliced),
  they no longer told that process to exit, so nothing showed that it needed a restart.
- **Fix.** A recovering candidate also reports a supersession if a majority has granted its vote. A single disk of another
  history gets no such grant from a recovered voter.
- **Test.** `stop_a_resumed_instance_whose_vote_the_restarted_voters_need`.
- **Cost.** Such a disk can make a recovered minority exit while the other voters are recovering. That shard has no quorum anyway.

## Two homes served after the catalog and a region lost the same move

**Found.** A seed of the simulator, which was then restricted to one loss per seed. A model-run test reproduced it on
processes: both regions acknowledged inserts.

**Cause.** Only the target still knew of the move, and the catalog's scan listed no serving copy. So it told the
overridden source that it was the home.

**Fix.** The scan also lists every copy that arrived by a move. The catalog confirms no home until its first pass has
read all shards. The simulator combines losses again. A related error is fixed too: a shard gave up its outdated copy
for the source of a returning move without asking whether that still had one.

A model-run test of the first fix found two errors. A catalog on old disks saw no loss, and did not scan. Now the start of a
move is a change in the directories, and the catalog also scans if the majority that it recovers from includes an overridden
directory. And one shard without a survivor blocked all others. Now the scan does not wait for a silent shard of the home's own
region, or for one whose stores are all decommissioned.

**Tests.** `a_move_that_only_its_target_knows_is_found` in `crates/catalog/tests/simulation/lost_change_tests.rs`, the
fault case `leads.known_7_two_homes`, and `keep_the_old_copy_if_the_source_of_its_return_has_lost_the_database_too` in
`crates/transaction`.

**Cost.** After a catalog loss, an overridden shard serves only 10 s later, and only once every region has answered. The
scan reads one route per moved database.

## Empty nodes founded a new cluster beside a silent region

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** The catalog and a majority of the regions started on empty disks without `--lost-nodes`, while the other region
was paused. The revoked initial root password worked, and the paused region's data was never used again.

**Cause.** A new cluster started with a majority of its regions, and that looks the same as their loss.

**Fix.** The exception is removed: a first start waits for the directories of all configured regions.

**Tests.** `empty_directories.undeclared_loss_beside_paused_directory` and
`an_empty_catalog_waits_for_an_unreachable_directory_after_an_undeclared_loss`. Two tests depended on the exception:

- `a_new_cluster_starts_with_a_majority_of_its_regions` asserted the bug. `a_new_cluster_starts_once_all_its_regions_answer`
  replaces it.
- `a_region_of_the_previous_cluster_is_not_used` now restores the region's old disks after the founding. Its assertions are
  unchanged.

**Cost.** A new cluster serves only once every configured region has started. To start with fewer, list only those, and use
`add-region` later.

**Limit.** A configuration that omits the surviving regions describes a new cluster, and founds one.

## Acknowledged users and lost revocations did not survive a catalog loss

**Found.** A model's review of the documented limits, and a model-run test of them. A user that only an unreachable
region held was lost. A lost password change was skipped if any revocation followed it.

**Cause.** `createUser` waited for one directory, while a recovering catalog reads a majority. One counter ordered all
revocations of a user.

**Fix.** `createUser`, and its refusal for an existing user, wait for a majority, as updates do. [Versions per
field](#a-lost-change-overrode-a-later-command) repeat a lost password change beside a later change of roles.

**Tests.** `crates/catalog/tests/simulation/lost_change_tests.rs`. Two existing tests awaited `createUser` in a
minority; they now only have it executed.

**Cost.** `createUser` takes one more round trip between regions.

**Remains.** A database that only an unreachable region knows can lose its name. The application creates it again, and the
earlier writes are in `NAME*ID`. Roles on `NAME` do not cover that on purpose: the name may have a new owner.
`a_database_that_only_an_unreachable_region_knows_keeps_its_name` is expected to fail.

- Making `createDatabase` wait for a majority closed this for acknowledged databases, and was undone. A model-run test showed
  that full disks in the first of two regions then stopped all creates in the second.
- Refusing new names after a loss until every region has answered was not built. A catalog on old disks does not see a loss
  that only the unreachable region could show, so it would have to refuse them after every election during an outage.
