# Two correct Mongoose reruns got error 112

- **Found by** a model-run test of the [check of array changes](rerun-with-fewer-array-changes.md), which caused both.
- **Symptom.** A rerun with fewer elements failed without a label, and wrote nothing: (1) the `save()` of a document that it
  had loaded, whose `_id` is stored as an int64, and (2) `updateOne({_id}, {$push, $inc: {__v: 1}})`.
- **Cause.** (1) The front hashed the encoded `_id`, and Mongoose sends an int32. (2) Every `$inc` of `__v` counted as a save.
- **Fix of (1).** The front hashes the `_id`'s index key. Tests: `tests/node/sessions.test.js`, `repeated_writes.rerun_with_int64_id`.
- **Failed attempt at (2).** Mongoose 9.15 appends `__v` to a save's other changes, so an update with another order counted as no save.
  In a model-run test, `bulkSave()` of 7.8.18 and 8.9.5 then lost a push, because those send `$inc` first
  (`false_verdicts.push_before_bulk_save`, with `MONGOOSE_PACKAGE`). It is undone.
- **Open.** Accepting (2) would acknowledge the loss of a save that sends the same commands, which is worse.
  `repeated_writes.rerun_of_versioned_update` and `rerun_of_version_first_update` are expected failures.
