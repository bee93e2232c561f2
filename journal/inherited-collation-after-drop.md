# After `drop`, a schema's TTL deleted documents that its filter does not match

- **Found by:** A model-run test of applications' use of the drivers.
- **Symptom:** A case-insensitive collection had a declared TTL index on `state: "draft"`. After `drop` the collection had no
  collation, but a document with `"Draft"` still expired, and a declared unique index refused `"a"` beside `"A"`.
- **Cause:** `drop` reset the options and copied the indexes, which did not record whether their collation was inherited.
- **Fix:** An adoption stores each index's `CollationOrigin`, and `drop` and `create` give the inheriting indexes the collection's
  new collation. `renameCollection` refuses a declared collection.
- **Tests:** `test_declared_collations.py`, `crates/query/tests/declared_collations.rs`, and the fault case
  `recreations.ttl_after_drop_of_collated_collection`. `stale_state.dump_over_collated_collection` shows the same cause: `mongorestore --drop`
  omitted documents that the stale unique index refused.
- **Cost:** The definitions of every database with a declared index have format version 2.
- **Failed attempt:** The first version lost a TTL that was longer than the schema's if the stale index was rebuilt in several steps.
- **Second failed attempt:** A database of an earlier release adopted its version again, and until then `drop` removed a TTL whose origin
  was unknown. A model-run test of upgrades found that both could lose a TTL that `collMod` had lengthened, which deleted all
  documents, and that the adoption undid an added or shortened one (`tests/faults/unknown_collations.py`). Both are undone.
- **Later:** `drop` and `create` [resolve an unknown origin](unknown-collation-origin.md), and a failed adoption
  [keeps a longer TTL](longer-ttl-after-a-failed-adoption.md).
