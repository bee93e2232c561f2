# Tiny documents that were not UTF-8 exhausted a front's memory

- **Found by** a model-run test of the [write error for such documents](user-08-invalid-utf8-ends-a-restore.md), which had introduced it.
- **Symptom.** 250 inserts of 100,000 documents with 8 bytes each took a front to 3,117 MiB. With valid names it had 725 MiB.
- **Cause.** Each replacement held its error message, about 125 bytes, and a request is charged for its received bytes.
- **Fix.** The replacement holds only the text of the `_id`, up to the document's own size and 16 bytes. The store builds the message.
- **Test.** `test_batches_of_misencoded_documents_keep_their_size`.
- **Cost.** Such a batch still grows to twice the size of a valid one.
