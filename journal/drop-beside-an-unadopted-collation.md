# A drop applied the collation of an unadopted version

- **Found by:** A model-run test of the [fix of unknown collation origins](unknown-collation-origin.md).
- **Symptom:** In an upgraded or restored database with a `schemaError`, the failed version added or removed a TTL index's own
  collation, equal to its collection's. After `drop`, that TTL deleted 100 of 100 documents that the adopted version keeps.
- **Cause:** `drop` took the index's origin from the newest version, because the catalog holds no other.
- **Failed attempt:** An unadopted version resolved no origin, so that `drop` failed with 20. A model-run test found that this stopped
  a `mongorestore --drop` of the database's own dump after it had emptied another collection, and refused drops during a running
  adoption (`tests/faults/refused_drops.py`). It also needed a weaker `drop_in_restored_database_with_failed_adoption`. Both changes are undone.
- **Tests:** The cases of `unadopted_collations`. A TTL is [now suspended](ttl-with-an-ambiguous-collation.md), and those of unique indexes
  [still fail after an upgrade](collation-origin-in-a-backup.md).
  The removals and `stale_dump_into_collated_collection` passed before the first fix, which is kept because the earlier loss took only an
  upgrade and a `drop`.
