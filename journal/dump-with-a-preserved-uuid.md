# mongorestore --preserveUUID emptied a collection and failed

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `mongorestore --drop --preserveUUID` dropped the collection, and then failed with 59.
- **Cause:** With that option the tool creates the collection through `applyOps`, which did not exist. Its `drop` does not show the option,
  so it cannot be refused.
- **Fix:** The front parses an `applyOps` of exactly one `create` as that command, with its authorization. Any other still fails with 59.
- **Tests:** `test_dump_with_a_preserved_uuid_creates_its_collection`, and the fault case `admin_tools.dump_with_preserved_uuid`.
- **Cost:** A UUID derives from the namespace, so the dump's is ignored if it comes from MongoDB or from another name. Refusing it would
  leave the collection empty.
