# Two correct Mongoose reruns got error 112

- **Found by** a model-run test of the [check of array changes](rerun-with-fewer-array-changes.md), which caused both.
- **Symptom.** A rerun with fewer elements failed without a label, and wrote nothing: (1) the `save()` of a document that it
  had loaded, whose `_id` is stored as an int64, and (2) `updateOne({_id}, {$push, $inc: {__v: 1}})`.
- **Cause.** (1) The front hashed the encoded `_id`, and Mongoose sends an int32. (2) Every `$inc` of `__v` counted as a save.
- **Fix.** The front hashes the `_id`'s index key. `save()` and `bulkSave()` append `__v` to their other changes, so an update
  with another order is no save. Mongoose 9.15 reverses the operators of an `updateOne`, and sends (2) with `$inc` first.
- **Test.** `tests/node/sessions.test.js`, `repeated_writes.rerun_with_int64_id`, `repeated_writes.rerun_of_versioned_update`.
- **Open.** `updateOne({_id}, {$inc: {__v: 1}, $push})` has the order of a save, so its rerun with fewer elements still gets 112.
  Accepting it would acknowledge the loss of a save that sends the same commands, which is worse.
  `repeated_writes.rerun_of_version_first_update` is an expected failure.
