# Mongoose's `connection.transaction()` stored a push twice

- **Found by** a model-run test of retries and reruns.
- **Symptom.** The callback pushed to a document from outside, and saved it. After a conflict the commit stored the element twice.
- **Cause.** Mongoose 9.15 restores the unsaved changes as of the document's first `save()`, and the rerun adds its own.
  MongoDB 7 stores both too, unless its conflict precedes that save.
- **Fix.** The restoration also turns `$inc: {__v}` into `$set: {__v}`. A front registers the number of elements, or the amount, of
  each path's first versioned save. If such a `$set` comes with another one, the commit fails with 112. A repeated `addToSet` or
  `pull` of the same value still commits. So does a rerun with two saves of one array, whose first the
  [check of array changes](rerun-with-fewer-array-changes.md) had not counted.
- **Test.** `tests/node/sessions.test.js`, `repeated_writes.push_in_connection_transaction`.
- **Cost.** One more hash for each such path. A correct rerun is refused if only it, and not the aborted attempt, adds to an array
  of an outside document that has changes from before the callback.
- **Second fix.** A model-run test of this change got 112 for a correct rerun that reloads its document. An exemption for documents that
  the rerun has loaded [is undone](doubled-push-after-a-query.md).
- **Open:** a save that does not increment `__v`, such as one of only `doc.$inc()`. In a capture its attempts send `{$inc: {t: 5}}`
  and `{$inc: {t: 10}}` and nothing else, as an `updateOne` with a computed amount does. An earlier build that compared amounts
  refused such a program. `repeated_writes.increment_in_connection_transaction` is an expected failure.
- **Not covered.** A save that itself gets the error, which is not registered. Changes that Mongoose sends as a `$set`, such as
  `doc.count += 1`: the callback has then computed the value twice, as it would on MongoDB.
