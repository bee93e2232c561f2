# Beanie's `BulkWriter` lost the save of a document that the callback had also read

- **Found by** a model-run test of the fixes of sessions and drivers. 0.4.0 has it too.
- **Symptom.** The callback read an order, and saved another copy of it from outside. The rerun after a conflict committed without it.
- **Cause.** The [comparison of a rerun](clients-03-bulk-save-at-a-rerun.md) skipped documents that the transaction had returned. The
  front sees ids, not objects.
- **Fix.** The comparison covers every assignment of a `BulkWriter` by `_id`.
- **Test.** `test_bulk_writer_after_read_of_same_document`.
- **Cost.** A correct rerun that decides to set other documents or fields through a `BulkWriter` is refused, now also if it has read
  them. It sends the same requests as the program that loses its save.
