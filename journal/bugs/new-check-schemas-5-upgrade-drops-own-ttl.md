# The upgrade dropped an own TTL index

- **Found by:** A model-run test of the fixes of schemas and queries.
- **Symptom:** Under 0.4.0 an own TTL index worked beside a declared index without a TTL. The new release dropped it before the
  finalization. A repetition of a 0.4.0 definition with equivalent indexes also failed with 85.
- **Cause:** The [repair of equivalent indexes](user-03-equivalent-indexes.md) always preferred the schema's index, and a maintenance step dropped the other. `applySchema` validated an
  unchanged definition as a new one.
- **Fix:** That step is deleted, because a superseded index now deletes nothing. An own TTL supersedes a declared index without one. Only a
  declaration that `retiredTtls` lists takes it over, so a database that was idle during the upgrade keeps it too. `applySchema` accepts the
  current definition.
- **Test:** `test_own_ttl_survives_the_upgrade`, `test_unchanged_definition_with_equivalent_indexes_is_accepted`,
  `keep_an_own_ttl_beside_an_index_that_an_earlier_release_has_declared_without_one`.
- **Cost:** A superseded TTL index that can never apply again stays until the next adoption or change of its collection's indexes.
