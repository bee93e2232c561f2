# After `drop`, a schema's TTL deleted documents that its filter does not match

- **Found by:** A model-run test of applications' use of the drivers.
- **Symptom:** A case-insensitive collection had a declared TTL index on `state: "draft"`. After `drop` the collection had no
  collation, but a document with `"Draft"` still expired, and a declared unique index refused `"a"` beside `"A"`.
- **Cause:** `drop` reset the options and copied the indexes, which did not record whether their collation was inherited.
- **Fix:** An adoption stores each index's `CollationOrigin`, and `drop` and `create` give the inheriting indexes the collection's
  new collation. `renameCollection` refuses a declared collection. A database of an earlier release adopts its version again,
  before a request or an expiry, if a declared index or its collection has a collation. That also corrects an index that is already stale.
- **Tests:** `test_declared_collations.py`, `crates/query/tests/declared_collations.rs`,
  `adopt_the_version_again_if_an_index_has_an_unknown_collation_origin`, and the fault case
  `recreations.ttl_after_drop_of_collated_collection`. `stale_state.dump_over_collated_collection` shows the same cause: `mongorestore --drop`
  omitted documents that the stale unique index refused.
- **Cost:** The definitions of every database with a declared index have format version 2. Loading a database with a schema decodes
  its definitions once more. If a database of an earlier release, or a restored one, cannot adopt the newest version, `drop` cannot tell
  the origin. It then removes a TTL whose filter depends on the collation until an adoption succeeds, and other indexes keep their collation.
- **Failed attempt:** The first version lost a TTL that was longer than the schema's if the stale index was rebuilt in several steps.
