# A rerun commits without an earlier push if the save does not increment `__v`

- **Found by** a model-run test of the [check of array changes](rerun-with-fewer-array-changes.md).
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
