# mongorestore of a collated collection into a new database failed with 86

- **Found by:** A model-run test of applications' use of the drivers.
- **Symptom:** If the schema has a TTL index with a string in its filter, the tool restored the documents and then failed.
- **Cause:** `create` set the dump's collation, but the schema's index inherited it only at the next adoption, so it conflicted with the dump's.
- **Fix:** `create` rebuilds the [inheriting indexes](inherited-collation-after-drop.md) of the empty collection with its collation.
- **Tests:** `test_ttl_index_of_a_new_database_inherits_the_collation_of_a_dump`, and the fault case
  `recreations.mongorestore_of_collated_collection_into_new_database`.
- **Later:** A database that last adopted a version under an earlier release had [not recorded which indexes inherit](unknown-collation-origin.md).
