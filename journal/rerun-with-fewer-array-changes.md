# A rerun committed without the array changes from before its callback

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
