# `bulkSave` and `BulkWriter` lost a save at the rerun after a conflict

- **Found by** a model-run test of clients and connectors.
- **Symptom.** After a stale read, the first write got a labelled 112, and the rerun committed without it. MongoDB has no conflict
  there.
- **Cause.** Mongoose marks each document as saved unless the error's `writeErrors` name it. Versions 7 and 8.8 even swallow such an
  error. Beanie marks a change when it queues it.
- **Fix.** For Mongoose, a failed write lists its entries in `writeErrors`, beside `ok: 0` and the label. The Node.js driver copies
  that field to its error, so the changes stay pending and no rerun is refused. An unordered insert loses its label, because updates of
  the same `bulkSave` may follow that no error can name. For Beanie, the rerun mark has 12 bits of the documents and paths that the
  failed bulk write sets, and the rerun's commit is refused unless it has repeated them. That covers
  [documents that the callback has read](new-check-sessions-6-bulk-writer-after-a-read.md).
- **Failed attempts.** The comparison first applied to every update of every mapper but Mongoose. Of 200 correct transactions by 8
  contending Beanie clients, it refused 139 where the rerun updates another `_id`, 7 where it finds the stock sold out, and 0 in four
  other programs. A missing `upsert` was a wrong guess at a bulk write: PyMongo sends that field in both. The comparison now needs the
  `bypassDocumentValidation: false` of a `BulkWriter`. All six programs then had no refusal. Written with a `BulkWriter`, those two have
  134 and 7. Each figure is one run.
- **Open.** Some [network errors](bulk-save-after-a-network-error.md), and a failure while a `BulkWriter` holds unsent changes. No reply
  reaches the mapper, or no request the front, so the rerun equals that of a program without the save. By reading also PyMongo 4.11,
  which omits that option, and with Mongoose 7 and 8.8 the entries beyond the first 1,000.
- **Test.** `test_bulk_save_with_conflict`, `test_beanie_bulk_writer_with_conflict`,
  `test_rerun_of_beanie_commits_only_if_it_repeats_the_failed_bulk_write`, and four programs of `tests/node/reruns.test.js`, which also
  ran with Mongoose 7 and 8.8.
- **Cost.** The refusals above. A write in a Mongoose transaction copies up to 1,000 `_id` values.
