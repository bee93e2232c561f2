# Mongoose with `setClient` and without `__v` lost a save at its rerun

- **Found by** a model-run test of the fixes of sessions and drivers. A part stays open.
- **Symptom.** After a conflict at the commit, the rerun omitted the `save()` of a document from outside, in Mongoose 8 and 9.
- **Cause.** With `versionKey: false`, or documents that other programs have written, the first attempt equals that of a plain program.
- **Wrong guess.** We had concluded that the rerun does too. But the `save()` of an unchanged document checks its existence, with a `find`
  by `_id`. A rule for that find's projection would have missed Mongoose 8, which sends none.
- **Fix.** The front counts the updates and the finds by `_id` of an unnamed Node.js transaction. A commit's labelled error [encodes](plain-rerun-refused-by-a-collision.md)
  both counts in its `operationTime`. The next commit, on any front, is refused if it has some fewer updates and as many more finds.
  Only a failed commit changes a time.
- **Open.** `bulkSave` and a save behind `isModified()` send nothing in place of the update, like a plain rerun that finds the stock sold
  out. An attempt that ends before its commit's reply has no complete counts. With a read concern level the driver shares the mark with
  new sessions, whose commits a collision would refuse, so those transactions get none.
- **Test.** `test_set_client_without_version_key`, whose case `setClientBulkSave` is an expected failure, and
  `test_plain_rerun_is_refused_only_if_it_equals_an_omitted_save`.
- **Cost.** A plain rerun that reads by `_id` in place of its updates gets 112 without a retry: one of four shapes of rerun in that test.
  Eight contending clients of unnamed Mongoose had no refusal in 4,700 correct transfers. Each commit of the plain Node.js driver looks its
  session up once more. After a failed commit, the session's `operationTime` starts no change stream until a later reply raises it.
