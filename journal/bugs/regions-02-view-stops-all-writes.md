# One `applySchema` stopped the writes of a database with a view

- **Found by:** A model-run test of regions and schemas.
- **Symptom:** A version declared a validator for the name of a view. All inserts and updates failed with 20, and no TTL deleted.
- **Cause:** The step that stores only the validators failed for the view, and for a declared `_id` index that the collection's collation
  forbids. Any failure of that step refuses writes.
- **Fix:** The step skips views, and ignores an index that the collection cannot have. The refusal stays for every other failure, because it
  keeps a tenant from escaping a validator. A request waits up to 1 s for a retry that may end it, so a database that 0.4.0 has stopped
  accepts its first write.
- **Test:** `test_writes_while_a_view_has_a_declared_name`, `remove_a_ttl_beside_an_index_that_the_collation_of_the_collection_forbids`.
- **Cost:** None.
