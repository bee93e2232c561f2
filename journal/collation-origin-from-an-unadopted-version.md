# `create` applied the unique index of an unadopted version

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** An upgraded database could not adopt a version that removed `locale: "simple"` from a unique index. `mongorestore --drop` of its own
  dump exited with 0 and restored 50 of 100 documents.
- **Cause:** After `drop`, neither the collection nor the index had a collation, so `create` [concluded from that version](unknown-collation-origin.md)
  that the index inherits.
- **Fix:** An unadopted version no longer decides the origin of an uncollated index. `drop` also records that an index whose collation differs
  from its collection's does not inherit.
- **Tests:** `keep_a_unique_index_uncollated_unless_it_is_known_to_inherit`, and the fault case `dumped_collations.dump_with_violated_collation`.
- **Cost:** In an upgraded or restored database with a `schemaError`, an uncollated index gets a new collection's collation only at the next adoption.
- **Open:** For an index that has its collection's collation, an unadopted version still decides, because nothing else records the origin.
  If that version has removed an explicit equal collation, `drop` applies the removal early.
