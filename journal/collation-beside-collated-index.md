# `create` gave a collation to a declared unique index

- **Found by:** A model-run check of the fixes to restores and retries.
- **Symptom:** After `create` with a collation on an empty, declared collection, an unrelated schema version failed with a
  duplicate key.
- **Cause:** One declared index with that collation counted as evidence that the collection had it before a `drop`. A
  unique index without a collation then inherited it at the next adoption.
- **Fix:** `create` refuses a collation with 48 if any unique index of the collection has none.
- **Tests:** `test_create_gives_no_collation_to_a_declared_unique_index` and
  `test_dropped_collection_gets_its_collation_back` in `test_restore_definitions.py`.
- **Cost:** A unique index that is declared with the `simple` locale looks the same, so its dropped collection cannot
  get a collation back, and `mongorestore --drop` of it fails.
