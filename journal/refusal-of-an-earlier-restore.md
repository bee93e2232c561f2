# A complete mongorestore failed because of a refusal in an earlier one

- **Found by:** A model-run test of [error 86 after refused documents](dump-refused-under-another-collation.md).
- **Symptom:** After that error, the operator emptied the collection with `deleteMany`, and restored a corrected dump without `--drop`. The tool
  inserted every document, and failed with 86 again.
- **Cause:** Only `drop` or a dump without the differing collation cleared `has_refused_dump_document`.
- **Fix:** An insert of `mongorestore` into an empty collection clears it, and the message names `--drop`. The error itself does not clear it,
  because a repeated `createIndexes` must have the same result.
- **Tests:** `clear_a_refusal_when_a_restore_inserts_into_an_empty_collection_without_a_ttl`, and the fault case
  `dump_exit_codes.complete_restore_after_refusal`.
- **Limit:** No command marks the start of a restore. If the collection has documents, or a TTL that may have emptied it during the restore, the
  refusal may be the current restore's, and the error remains until a `drop`.
