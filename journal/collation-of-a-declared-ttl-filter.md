# A later collation made a schema's TTL delete other documents

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `create` gave a case-insensitive collation to an empty collection whose schema has a partial TTL index on `state: "draft"`.
  A restore, or an unrelated schema version, then deleted all documents with `"Draft"`.
- **Cause:** [`create` accepted the collation](create-on-declared-collection.md), but the index inherited it only at the next adoption.
- **Fix:** `create` fails with 48, as in release 6d89d5c, if the filter of a TTL index contains a string and the index has another collation.
- **Test:** `test_restore_definitions.py::test_create_changes_no_collation_of_a_declared_ttl_filter`.
- **Cost:** `create` also fails if the schema declares such an index with a collation of its own that differs from the collection's,
  unless it comes [from a dump](dump-of-a-collated-collection.md).
- **Later:** After `drop`, the declared indexes [kept the inherited collation](inherited-collation-after-drop.md).
