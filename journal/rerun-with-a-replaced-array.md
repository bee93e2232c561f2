# A rerun doubled or lost `pop()` and `unshift()` of an outside document

- **Found by** a model-run test of the recent fixes.
- **Symptom.** After one conflict, (1) `connection.transaction()` of Mongoose 9.15 removed or added two elements, (2) `bulkSave()` of
  7.8 lost the change, and (3) `bulkSave()` of 6.13 and 8.9 doubled it.
- **Cause.** Mongoose sends these changes as a `$set` of the whole array, which the
  [check of doubled changes](doubled-changes-in-connection-transaction.md) ignored. In (2) the rerun filters on the `__v` that the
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
