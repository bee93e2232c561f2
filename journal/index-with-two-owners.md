# An index of both a schema and createIndexes

- **Found by:** A model-run test of regions, and a model-run review.
- **Symptom:** A version could never change an index that `createIndexes` had made before the schema declared it. In the
  other order, a version without the index dropped a unique index that `createIndexes` had acknowledged.
- **Cause:** Adoption treated the first as the application's, while `dropIndexes` treated it as the schema's. A repeated
  `createIndexes` recorded nothing.
- **Fix:** A version may change any index that the previous one declared. A repeated `createIndexes` makes the
  application an owner too, except of a TTL index: an application that creates its indexes at every start would
  otherwise keep a removed TTL deleting.
- **Tests:** The first two tests of `test_schema_ownership.py`.
- **Cost:** The first repetition writes the definitions. Such an index needs `dropIndexes` after its declaration is
  gone.
- **Later:** A model-run check of this fix found that a restore guessed the second owner wrongly, so backups now record
  it (`test_schema_changes_a_repeated_index_after_the_restore`). A database that had skipped the declaring version still
  deleted by its old TTL. A version may now lengthen the TTL of an otherwise equal own index, and all TTL indexes of a
  database with a schema need the version confirmed (`test_skipped_version_has_declared_an_own_ttl_index`).
