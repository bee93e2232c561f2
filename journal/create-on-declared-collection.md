# mongorestore emptied a collection and failed

- **Found by:** A model-run test of the drivers and MongoDB's tools.
- **Symptom:** `mongorestore --drop` of a dump that predates a change of the schema's validator deleted the documents,
  and then failed with 48.
- **Cause:** `drop` keeps a collection that the schema declares, and `create` compared the dump's options with that
  collection's. A collation or an own validator failed in the same way.
- **Fix:** `create` sets the options of a declared collection that is empty and has none of its own. The schema's
  validator still takes precedence.
- **Tests:** `test_schema_ownership.py::test_dropped_collection_is_created_with_the_options_of_a_dump`.
- **Cost:** `create` ignores its validator if the schema has one.
- **Later:** A model-run check of this fix found that the dump's validator outlasted the schema's, and that a new
  collation made a later adoption fail on a unique index. The first is now ignored, and the second refused
  (`test_create_does_not_override_later_versions`). [Indexes](dump-of-a-changed-index.md) had the same problem.
