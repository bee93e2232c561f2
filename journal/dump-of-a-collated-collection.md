# mongorestore emptied a collated collection and failed

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `mongorestore --drop` exited with 1 and left no document if the schema has a unique index with the `simple` locale.
  It also failed in a new database whose schema has any unique index that inherits the collation.
- **Cause:** `create` [refuses a collation](collation-beside-collated-index.md) that a declared index may inherit at the next adoption,
  and the tool sends it after `drop`.
- **Fix:** The `create` of a dump, which has `idIndex`, always gets its collation. The dump's unique index then enforces what the schema's
  will inherit, as `NAME_restored` if the two differ.
- **Tests:** `test_dump_restores_its_collation_beside_a_declared_unique_index`, and the fault cases `admin_tools.dump_with_simple_unique_index`
  and `collated_dump_into_new_database`.
- **Later:** In a new database the schema's indexes inherited the collation only at the next adoption, which
  [failed a restore](collated-dump-with-an-inheriting-ttl.md).
