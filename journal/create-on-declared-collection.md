# mongorestore emptied a collection and failed

- **Found by:** A model-run test of the drivers and MongoDB's tools.
- **Symptom:** `mongorestore --drop` of a dump that predates a change of the schema's validator deleted the documents,
  and then failed with 48.
- **Cause:** `drop` keeps a collection that the schema declares, and `create` compared the dump's options with that
  collection's. A collation or an own validator failed in the same way.
- **Fix:** `create` sets the options of a declared collection that is empty and has none of its own. The schema's
  validator still takes precedence.
- **Tests:** `test_schema_ownership.py::test_dropped_collection_is_created_with_the_options_of_a_dump`.
- **Cost:** The dump's validator becomes the collection's own, and applies if the schema later has none.
