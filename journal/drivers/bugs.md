# Bugs: drivers and object mappers

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## A transaction commits in part after its callback catches an error that aborts nothing

**Found by** a model-run test of the fix for early refusals. Both bugs are open, and 6d89d5c has them too.

| Error | Cause | Fix | Test |
| --- | --- | --- | --- |
| A network error, also from a connection that is closed at the limit on request memory | No front reads the statement, and a commit has no count of statements. | None is possible for a statement that never arrives: the server receives exactly a shorter, correct transaction. | `lost_statements.caught_network_error` |
| 13 on the connection of a user that was dropped and created again, with the Rust driver's handshake | The front aborts the transaction under the old user's id, and that driver is exempt from the registry, which goes by name. | Not attempted. | `recreated_user_statements.rust_statement_of_dropped_user` |

## Two correct Mongoose reruns got error 112

- **Found by** a model-run test of the [check of array changes](#a-rerun-committed-without-the-array-changes-from-before-its-callback), which caused both.
- **Symptom.** A rerun with fewer elements failed without a label, and wrote nothing: (1) the `save()` of a document that it
  had loaded, whose `_id` is stored as an int64, and (2) `updateOne({_id}, {$push, $inc: {__v: 1}})`.
- **Cause.** (1) The front hashed the encoded `_id`, and Mongoose sends an int32. (2) Every `$inc` of `__v` counted as a save.
- **Fix of (1).** The front hashes the `_id`'s index key. Tests: `tests/node/sessions.test.js`, `repeated_writes.rerun_with_int64_id`.
- **Failed attempt at (2).** Mongoose 9.15 appends `__v` to a save's other changes, so an update with another order counted as no save.
  In a model-run test, `bulkSave()` of 7.8.18 and 8.9.5 then lost a push, because those send `$inc` first
  (`false_verdicts.push_before_bulk_save`, with `MONGOOSE_PACKAGE`). It is undone.
- **Open.** Accepting (2) would acknowledge the loss of a save that sends the same commands, which is worse.
  `repeated_writes.rerun_of_versioned_update` and `rerun_of_version_first_update` are expected failures.

## A rerun doubled `pop()` or `unshift()` in a document's second save

- **Found by** a model-run test of the recent fixes.
- **Symptom.** A callback of `connection.transaction()` in Mongoose 9.15 saved a scalar of an outside document, called `pop()` and
  saved again. After a conflict the commit removed two elements.
- **Cause.** The [comparison of lengths](#a-rerun-doubled-or-lost-pop-and-unshift-of-an-outside-document) applied only to a save that sets `__v`. Only a rerun's first
  save does that, and later ones increment it.
- **Fix.** Once a rerun has set a document's `__v`, the first replacement of each of its arrays is compared, unless the rerun has
  loaded the document. A callback may set `__v` itself, so the first attempt that does so registers it, and that document's
  replacements are not compared. That also ends the refusal of such a callback that loads its document.
- **Test.** `tests/node/sessions.test.js`, `later_saves.pop_in_second_save`.
- **Cost.** One more hash for a document whose `__v` a callback sets. A correct rerun gets 112 if a later save assigns an array of
  another length to an outside document. The same commands come from a callback that loads without the session, sets `__v` only in
  its rerun, and then replaces an array by one of another length.
- **Open.** A later save of an outside document that a query of the rerun also returns, and any replacement in an outside document
  whose `__v` the callback sets. A callback that loads its document can send the same commands, and must not be refused.
  `later_saves.pop_in_second_save_after_read` is an expected failure.

## Mongoose's `connection.transaction()` stored a push twice

- **Found by** a model-run test of retries and reruns.
- **Symptom.** The callback pushed to a document from outside, and saved it. After a conflict the commit stored the element twice.
- **Cause.** Mongoose 9.15 restores the unsaved changes as of the document's first `save()`, and the rerun adds its own.
  MongoDB 7 stores both too, unless its conflict precedes that save.
- **Fix.** The restoration also turns `$inc: {__v}` into `$set: {__v}`. A front registers the number of elements, or the amount, of
  each path's first versioned save. If such a `$set` comes with another one, the commit fails with 112. A repeated `addToSet` or
  `pull` of the same value still commits. So does a rerun with two saves of one array, whose first the
  [check of array changes](#a-rerun-committed-without-the-array-changes-from-before-its-callback) had not counted.
- **Test.** `tests/node/sessions.test.js`, `repeated_writes.push_in_connection_transaction`.
- **Cost.** One more hash for each such path. A correct rerun is refused if only it, and not the aborted attempt, adds to an array
  of an outside document that has changes from before the callback.
- **Second fix.** A model-run test of this change got 112 for a correct rerun that reloads its document. An exemption for documents that
  the rerun has loaded [is undone](#a-rerun-stored-a-push-twice-if-one-of-its-queries-returned-the-document).
- **Open:** a save that does not increment `__v`, such as one of only `doc.$inc()`. In a capture its attempts send `{$inc: {t: 5}}`
  and `{$inc: {t: 10}}` and nothing else, as an `updateOne` with a computed amount does. An earlier build that compared amounts
  refused such a program. `repeated_writes.increment_in_connection_transaction` is an expected failure.
- **Not covered.** A save that itself gets the error, which is not registered. Changes that Mongoose sends as a `$set`, such as
  `doc.count += 1`: the callback has then computed the value twice, as it would on MongoDB.

## A rerun stored a push twice if one of its queries returned the document

- **Found by** a model-run test of the recent fixes.
- **Symptom.** A callback of Mongoose's `connection.transaction()` ran a query that returned an outside document, pushed to that
  document and saved it. After a conflict the commit stored the element twice. `doc.$inc()` in a versioned save was doubled too.
- **Cause.** The [check of doubled changes](#mongooses-connectiontransaction-stored-a-push-twice) exempted every document in the rerun's
  replies, although the saved object need not be the loaded one.
- **Fix.** The exemption is removed. A newly loaded object does not need it, because its save increments `__v` and does not set it.
- **Test.** `tests/node/sessions.test.js`, `second_attempts.push_after_read`.
- **Cost.** A correct rerun that reloads an outside object in place, with `doc.init()`, and saves another number of elements gets
  112 again, and writes nothing. `false_verdicts.rerun_with_reloaded_document` is an expected failure.

## A rerun doubles a `push()` after a saved conditional `pull()`

- **Found by** a model-run test of the [rule for replaced arrays](#reruns-with-several-saves-can-still-lose-or-double-an-arrays-change).
- **Symptom.** A callback of `connection.transaction()` in Mongoose 9.15 pulls an element of an outside document if it is present,
  saves, pushes and saves again. After a conflict the commit stores the pushed element twice.
- **Cause.** The first attempt sends `$pull` and `$push`. Mongoose restores no values, so the rerun sends a `$set` of the array with
  the aborted attempt's element, and then another `$push`. The check compares a `$set` only with an earlier `$set`.
- **Every fix refuses a correct program.** A callback that pushes until the array has a length that depends on a value that it reads
  needs both elements in its rerun. It sends the same commands, apart from generated ids, tokens and times, and even repeats the
  same ids in the same positions. No build was tried, because no rule can separate the two.
- **Open.** `replacement_reruns.push_after_saved_pull` is an expected failure. `combined_saves.push_to_length_after_saved_pull`
  compares the commands of both programs, and checks that the correct one commits.

## A rerun doubled a push to an array inside a replaced array

- **Found by** a model-run test of the recent fixes.
- **Symptom.** With `order.items.push()` before `connection.transaction()` and `order.items[0].notes.push(x)` inside it, Mongoose
  9.15 stored `x` twice after a conflict.
- **Cause.** Mongoose sends both as a `$set` of `items`. The [check](#a-rerun-doubled-or-lost-pop-and-unshift-of-an-outside-document) compared only that array's length.
- **Fix.** It compares a hash of the lengths of all arrays in the value. A sum would miss an element that moves between them.
- **Test.** `tests/node/sessions.test.js`, `later_saves.push_to_nested_array`.
- **Cost.** A front traverses a replaced array once. A correct rerun gets 112 if it assigns a nested array of another length to an
  outside document.

## A rerun commits without an earlier push if the save does not increment `__v`

- **Found by** a model-run test of the [check of array changes](#a-rerun-committed-without-the-array-changes-from-before-its-callback).
- **Symptom.** A document from `.select("history")` got one `push` before `withTransaction`, and another in the callback. After a
  conflict, the commit stored only the second. Likewise with `optimisticConcurrency: ["total"]` or another `versionKey`.
- **Cause.** Only the increment of `__v` tells a `save()` from an `updateOne`, and Mongoose omits it in these cases.
- **Open,** because a correct program sends the same commands. In a capture of Mongoose 9.15, both attempts equal those of
  `updateOne({_id}, {$push: {history: {$each}}})` with a list that the rerun has read again, such as a queue's open entries.
  Another `versionKey` looks like a counter. MongoDB 7 loses the push too if the save precedes the conflicting statement.
- **Failed attempt.** A build refused a rerun whose elements are a proper suffix of the earlier ones. It passed
  `push_after_projection`, and failed the correct `update_after_projection` with 112. Tracking the read from before the
  transaction cannot help, because that case sends it too.
- **Test.** `repeated_writes.push_after_projection` is an expected failure.

## A rerun lost an element's update in one of two `bulkSave()` calls

- **Found by** a model-run test of the recent fixes.
- **Symptom.** With Mongoose 7.8, a callback saved `history.set(0, x)` and then a `push()` of an outside document. After a conflict
  the commit lacked the first change.
- **Cause.** The [check of versions](#a-rerun-doubled-or-lost-pop-and-unshift-of-an-outside-document) registered a filter's `__v` only if the same update incremented
  it. A positional update filters without an increment, and `$push` increments without a filter.
- **Fix.** A front also registers the `__v` of a document's first positional update, if its filter has no other condition. A save
  whose statement matched nothing in its first attempt need not match in a rerun.
- **Test.** `tests/node/sessions.test.js`, and `later_saves.element_update_before_bulk_push` with Mongoose 7.8 as `MONGOOSE_PACKAGE`.
- **Cost.** One more hash for each such document.
- **Failed attempt.** The first build ignored whether the earlier attempt had matched. It refused a callback of Mongoose 6.13 that
  loads without the session, whose second `bulkSave()` has an outdated `__v` in every attempt.

## The Rust client acknowledged a transaction without its first statements

- **Found by** a model-run test of the clients.
- **Symptom.** If a callback of `with_transaction` called `start_transaction`, its earlier statements were discarded, and the result
  was `Ok`. A commit that was repeated after a retryable write got a transient 251 for a committed transaction. A statement after
  `abort_transaction` in a callback caused reruns until the timeout. No program in this repository makes such calls.
- **Cause.** `start_transaction` and `start_retryable_write` replaced the `txnNumber` that later statements and commits used.
- **Fix.** Both mark the transaction as superseded; the first only inside a callback. Statements and commits of a superseded or
  aborted transaction fail without a request, and without a label.
- **Test.** `crates/client/tests/retries.rs`: `fail_a_transaction_whose_callback_starts_another_operation` and
  `refuse_a_commit_after_a_retryable_write_and_a_statement_after_an_abort`.
- **Cost.** None.

## A Mongoose rerun omits a save after a lost read and a timed-out one

- **Found by** a model-run test of [an earlier fix](#a-mongoose-transaction-succeeded-without-its-save-after-two-refused-reads), in 5 of 5 runs. 6d89d5c has it too.
- **Symptom.** A rerun's first read is lost, and its second one, with `maxTimeMS=100`, gets error 50. The third attempt commits
  without the save of a document that was loaded outside the callback.
- **Cause**, by reading. For an error that is not transient, `register_local_abort` registers that no rerun follows, which voids
  the required writes. The callback throws the first error, so one does follow.
- **Fix.** None was attempted. The bug is open.
- **Test.** `timed_out_siblings.rerun_after_timed_out_sibling`.

## A Mongoose transaction succeeded without its save after two refused reads

- **Found by** a model-run test of stopping fronts.
- **Symptom.** A rerun's first read got 91, and its second one 251. The callback threw the 91, and the third attempt committed
  without the first attempt's save.
- **Cause.** The 251 registered `FollowsAbort { allows_rerun: false }`, which voids the inherited `RequiresWrite` facts. That assumed
  that no rerun follows, but the 91 had permitted one.
- **Fix.** If a transaction's record has requirements and no `Started`, the front registers only `Aborted`. The next attempt
  inherits the requirements, and its commit fails with 112 if it omits a write.
- **Tests.** `keep_the_required_writes_after_two_refused_statements_of_a_rerun` in `early_refusals.rs`, and
  `refused_siblings.rerun_after_refused_sibling`.
- **Cost.** If the callback throws the 251 instead, the session object's next transaction can count as a rerun, and get 112.
- **Limit,** from the code. The requirements are still voided if the second statement's error is not transient, or if the registry
  does not answer with the record.

## An old transaction's end turned off the check of a rerun

- **Found by:** A model-run test of the fixes for object mappers.
- **Symptom:** A store missed a transaction's first attempt, and then the client's connection was reset. 13 of 16 Mongoose
  reruns were acknowledged without their save.
- **Cause:** An earlier fix let registry records inherit facts over any gap in `txnNumber`. That included the end of a
  transaction before the one that the store had missed.
- **Fix:** Only the next `txnNumber` inherits an end.
- **Tests:** `ignore_the_end_of_an_older_transaction`, and the case `overrides.save_after_store_reconnection`.
- **Cost:** By reading, after such a gap a transaction is more often taken for a rerun, which gives an error and no loss.

The same test found `overrides.save_hook_during_move`, which is open. If a move fails the statement of a post-save hook, and
the rerun sends nothing, the save is lost. Withholding the retry label would prevent that, but failed correct callbacks at
every move, and the same program [loses its save at any conflict](rerun-without-saved-changes.md). So the label stays.

## Pulsewell's account deletion could not be repeated

**Found.** A model's review of the code. `delete_account` failed with 26 once its drop had taken effect, and for any
member of a dropped family.

**Cause.** It did not expect a missing database.

**Fix.** A missing database counts as already deleted.

**Tests.** `test_repeat_account_deletion_with_a_dropped_family` in `examples/pulsewell`.

**Cost.** None.

## Pulsewell kept deleted members and miscounted streaks

**Found.** A model-run test of the clients. With `join_family` beside `delete_account`, 29 of 30 deleted users stayed
members. Check-ins on days 1, 3, 2 and 4 gave day 4 a streak of 2.

**Cause.** The deletion read the families once, without closing the profile. A check-in never updated later days.

**Fix.** The deletion first marks the profile, and a join reads the mark before and after it writes the family. A check-in
extends the following days' streaks. A join whose process dies between its last two steps can still leave a member.

**Tests.** `test_join_family_during_account_deletion` and `test_extend_later_streaks_with_a_late_check_in`.

**Cost.** One more statement in each of the three operations.

## The Rust client reported an applied write as not written

**Found.** A model-run test of the clients, by reading.

**Cause.** After a lost reply, `crates/client` returned its retry's error, even one with `NoWritesPerformed`. The load
generator then sent a refused write again under a new `txnNumber`. Only the restore guarded against that.

**Fix.** The client returns the first attempt's error, and repeats a retry that is refused for overload under the same
number. The restore's own guard is gone.

**Tests.** `report_unknown_outcome_if_the_retry_of_a_write_is_refused`, and `leads.restore_with_lost_reply_and_overload`.

**Cost.** None.

## Older drivers reported the refusal of a retry for an applied write

- **Found by:** a model-run test of the drivers.
- **Symptom:** the reply to an applied retryable write was lost and its retry was refused. The C driver 1.23.1, PHP 1.15.0
  and Go 1.8.4 gave the application 133 with `NoWritesPerformed`.
- **Cause:** the front relied on that label to make a driver report its first error. These drivers ignore it.
- **Fix:** for the C driver below 1.24, its bindings, and the Go driver below 1.11, `send_error_reply` turns a temporary
  refusal of a retryable write (91, 133, 261, 462, 11601, 14031) into 6. Only 91 keeps `RetryableWriteError`.
- **Test:** `report_a_refused_retry_as_unknown_to_a_driver_that_ignores_the_label` in crates/front/tests/front/outcomes.rs.
- **Cost:** these drivers get 6 for a refused first attempt too. The front cannot recognize a retry when another front
  had the first attempt and the refusal precedes the registration. The message names the original code.
- **Limits:** a permanent refusal, such as 13 after a revocation between the attempts, keeps its code. The drivers' source
  confirms both versions; [later Go drivers](#the-go-driver-reported-success-for-a-refused-write) needed the rule too.
- **Other drivers:** a model-run test of this fix reproduced the bug with Node.js 4.10 and PyMongo 4.3, and found it in the source of
  Java before 4.8 and Rust before 2.7. The rule covers them too.

## The Ruby and Perl drivers reported a refusal for an applied write

- **Found by** a model-run test of the drivers.
- **Symptom.** The reply to an applied retryable write was lost and its retries were refused. The application got 462 with
  Ruby 2.24 and 2.26, 91 with Ruby 2.17 and 2.18, and 91 or 133 with Perl 2.2.2.
- **Cause.** The [rule for older drivers](#older-drivers-reported-the-refusal-of-a-retry-for-an-applied-write) did not list them. Perl and Ruby before 2.19
  ignore `NoWritesPerformed`, and Ruby from 2.24 discards the first error when it retries during an overload.
- **Fix.** The rule covers every version of both, so a temporary refusal of a retryable write becomes 6.
- **Test.** `report_a_refused_retry_as_unknown_to_a_driver_that_ignores_the_label`.
- **Cost.** Both get 6 for a refused first attempt too, and Ruby from 2.24 no longer retries a shed retryable write.

## The Go driver reported success for a refused write

- **Found by** a model-run test of the [fix for older drivers](#older-drivers-reported-the-refusal-of-a-retry-for-an-applied-write).
- **Symptom.** With Go 1.11.0, 1.17.10, 2.8.0 and 2.9.1, `InsertOne` returned no error and stored nothing after 133, 13 or 26.
  6d89d5c has this for 133; the other two codes got their label later. Versions 2.8.1 and 2.9.2 report the error.
- **Cause.** On `NoWritesPerformed` these drivers return the previous attempt's error, which is nil on a first attempt. The front
  sets the label on first attempts too, because it cannot always recognize a retry.
- **Fix.** `Failure::build_reply` omits the label for Go before 2.9.2, for every request. Like the drivers that ignore the label, it gets
  6 for a temporarily refused retryable write.
- **Test.** `report_a_refused_retry_as_unknown_to_a_driver_that_ignores_the_label`, and `tests/faults/go_drivers.py`.
- **Cost.** These versions get an unknown outcome for a refused first attempt too, and do not retry a retryable write after overload.
  A permanent refusal of a retry, such as 13, can hide an applied first attempt.

## The client reported a failed commit as successful

**Found.** A model's review of the code; a test against mock fronts confirmed it. `commit_transaction` returned `Ok`
when it was repeated after an error.

**Cause.** An unpinned session counted as having no statement, and every commit or abort unpins it.

**Fix.** The session tracks the transaction's state. A repeated commit asks the server again, and a commit after an
abort fails.

**Tests.** `never_report_a_failed_or_aborted_transaction_as_committed` in `crates/client/tests/retries.rs`.

**Cost.** None.

## MongoDB's tools replaced empty timestamps

- **Found by** a model-run test of clients and tools.
- **Symptom.** `mongoimport` stored the current time for `Timestamp(0, 0)`, and `mongorestore` took minutes on large binary
  values.
- **Cause.** `buildInfo` reported 7.0.0, for which the tools do not send `bypassEmptyTsReplacement`.
- **Fix.** It reports 7.0.34.
- **Test.** `tests/test_build_info.py`.
- **Cost.** None.

## A rerun doubled or lost `pop()` and `unshift()` of an outside document

- **Found by** a model-run test of the recent fixes.
- **Symptom.** After one conflict, (1) `connection.transaction()` of Mongoose 9.15 removed or added two elements, (2) `bulkSave()` of
  7.8 lost the change, and (3) `bulkSave()` of 6.13 and 8.9 doubled it.
- **Cause.** Mongoose sends these changes as a `$set` of the whole array, which the
  [check of doubled changes](#mongooses-connectiontransaction-stored-a-push-twice) ignored. In (2) the rerun filters on the `__v` that the
  aborted attempt wrote, and ignores that nothing matches.
- **Fix of (1).** The check compares the length of such an array too, in each attempt's first save of the path.
- **Fix of (2).** A front registers the `__v` in a document's first versioned filter. The commit fails with 112 if a rerun requires a
  higher one, has not loaded the document, and that statement matches fewer documents than it has updates.
- **Test.** `tests/node/sessions.test.js`, `second_attempts.pop_before_save`, `second_attempts.pop_before_bulk_save`.
- **Cost.** One more hash for each such path and document. A correct rerun of `connection.transaction()` is refused if it assigns an
  array of another length to an outside document.
- **Failed attempt at (3).** A build also refused another length under the same `__v`, if the rerun had not loaded the document. It
  passed `pop_before_bulk_save` with 6.13 and 8.9. It refused a correct callback that loads its document without the session and
  assigns a longer array, which `tests/node/sessions.test.js` now checks. It is not kept.
- **Open.** (3), which `pop_before_bulk_save` shows with `MONGOOSE_PACKAGE`. Also doubled changes that keep the length, because a
  rerun's elements may rightly differ, as new subdocument ids do. `second_attempts.pop_and_unshift` is an expected failure.
- **Tests of (3).** The expected failure `combined_saves.replayed_bulk_save` sends the commands of 6.13.16 and 8.9.7, except for
  `batchSize: 1` in a `find`. With those versions, `truncation_before_bulk_save` shows a correct program with the same commands.

## A rerun committed without the array changes from before its callback

- **Found by** a model-run test of the drivers.
- **Symptom.** A Mongoose document got one `push` before `withTransaction`, and another on that array in the callback. After
  a conflict, the commit stored only the second. `$inc` lost its first amount in the same way.
- **Cause.** The [rerun check](rerun-without-saved-changes.md) compared only the updated paths, and the rerun updated the
  same one.
- **Fix,** for arrays. In an update that increments `__v`, as `save()` does, the front also registers each `$push`,
  `$addToSet`, `$pull` and `$pullAll` with its number of elements. A rerun that sends fewer elements, or such an operator in
  place of another one or of a `$set`, fails with 112. A document that one of the rerun's replies contained is exempt.
- **Test.** `tests/node/sessions.test.js`, `clients.mongoose_push_before_callback`.
- **Cost.** One more hash for each such path. A correct rerun is refused if it saves fewer elements in a document that it did
  not load through its session, or only after 4,096 others.
- **Open:** `doc.$inc()`. `clients.mongoose_increment_before_callback` is an expected failure. A capture of Mongoose 9.15
  shows the same command for its `save()` and for `updateOne({_id}, {$inc})`, whose amount may rightly depend on what the
  rerun has read.
- **Failed attempt.** A build that also compared the amounts passed that case. It refused the correct `updateOne` of the test
  "a rerun may send fewer elements or another increment", and would refuse any transfer of a computed amount.
- **Not covered** for the same reason: an array whose schema has no `__v`. Nor is the save of an outside copy of a document
  that the rerun also loads, or a rerun whose own additional elements make up for the omitted ones.

## Reruns with several saves can still lose or double an array's change

- **Found by:** A model-run test of the rerun check, with about 8,000 random callbacks on four versions of Mongoose.
- **Symptom:** For a document from outside the callback, a rerun (1) lost an edit before two pushes, (2) doubled a `pop()` after an
  earlier one, and (3) lost a change after a save without changes.
- **Cause:** (1) A later `$push` hides that a `$set` has become one. (2) Only an array's first replacement is compared. (3) Mongoose
  7.8 and 8.24 send a save without changes as the same `find` as `findById`.
- **Every fix refuses a correct program.** For each bug, a callback that branches on a value that it reads sends the same commands,
  apart from generated ids, tokens and times. `conditional_edit_before_two_pushes`, `truncation_after_earlier_pop` and
  `conditional_edit_after_load` compare them. The last one loads its document in the session, as the manual advises.
- **Attempts.** Each build turned its bug into error 112, and refused that correct program. Each also ran 3,000 random callbacks
  of Mongoose 7.8 and 9.15, of which 59 had a wrong result before.

  | Bug | Rule | Wrong results refused | Correct results newly refused | Of those, loaded in the session |
  | --- | --- | --- | --- | --- |
  | 1 | A path's last replacement must not become an array operator | 42 | 41 | 0 |
  | 2 | Compare the lengths of a path's first four replacements | 3 | 16 | 0 |
  | 3 | A `findOne` by `_id` is no load | 2 | 147 | 140 |

- **Fix:** Only the first rule is kept. `tests/node/sessions.test.js` and `edit_before_two_pushes` test it. It does not apply with
  `causalConsistency: false`.
- **Cost:** One more hash for each replaced array. A correct rerun gets 112 if such a save becomes an operator and the document is not
  loaded in the session, as it already did with a single save. `conditional_edit_before_two_pushes` is an expected failure.
- **Tests:** The expected failures of `tests/faults/combined_saves.py`. `replayed_unchanged_save` sends the commands of (3) with any
  version of Mongoose. They equal those of 8.24.16, and those of 7.8.18 except for `batchSize: 1` in a `find`.

A model-run test of the rule for replaced arrays ran 4,000 random callbacks: 53 wrong results became error 112, and so did 17 correct
ones, which had loaded their document through `$lookup` or without the session. It also found a doubled push after a conditional
`pull()`, which 6d89d5c has too, and which is [still open](#a-rerun-doubles-a-push-after-a-saved-conditional-pull). `tests/faults/replacement_reruns.py` has both as expected failures.

## The Rust client ran a callback's retryable write outside its transaction

- **Found by** a model-run reading of the client.
- **Symptom.** `run_retryable_write` inside a callback of `with_transaction` was stored on every rerun.
- **Cause.** It advanced the session's `txnNumber`, so the write ran on its own and the transaction lost its number.
- **Fix.** Inside a callback, that method, `run_repeatable_insert` and a nested `with_transaction` fail without sending anything.
  The restriction ends when the transaction's future completes or is dropped.
- **Test.** `crates/client/tests/retries.rs`.
- **Cost.** One allocation for each `with_transaction`.

## Flask-PyMongo's transactions lost their retries

- **Found by** a model-run test of clients.
- **Symptom.** 44 of 200 correct transactions failed with 112 and no label.
- **Cause.** [The check of reruns](rerun-without-saved-changes.md) took every unknown library in a handshake for an object mapper.
- **Fix.** Flask-PyMongo is on the front's list of stateless libraries.
- **Test.** `take_no_stateless_library_for_a_mapper`, and the case `connectors.stateless_library_conflict`.
- **Failed attempt.** The front listed the mappers instead. A model-run check then lost saves with Mongoose under an
  application's own `driverInfo`, and `test_rerun_of_any_object_mapper_must_repeat_its_writes` needed a listed name. A silent
  loss is worse than an error, so every unknown library counts as a mapper again.
- **PHP.** The same check lost saves with the PHP driver, whose names are separated by slashes. The front now recognizes
  Doctrine and Laravel there, but no unknown name, because most are language bindings. The tests are in `driver.rs`.
- **Remaining.** An unlisted stateless library must opt out. Its rerun that takes another branch sends the same requests as
  an unlisted mapper's rerun that omits a save. Bunnet and ODMantic send no name.
- **Cost.** The reruns of a client that names only Flask-PyMongo are not checked.
