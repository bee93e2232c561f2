# A drop applied the collation of an unadopted version

- **Found by:** A model-run test of the [fix of unknown collation origins](unknown-collation-origin.md).
- **Symptom:** In an upgraded or restored database with a `schemaError`, the failed version added or removed a TTL index's own
  collation, equal to its collection's. After `drop`, that TTL deleted 100 of 100 documents that the adopted version keeps.
- **Cause:** `drop` took the index's origin from the newest version, because the catalog holds no other.
- **Fix:** An unadopted version resolves no origin, so `drop` fails with 20 where the origin matters.
- **Tests:** `take_no_collation_origin_from_an_unadopted_version` and the `early_collation_*` cases of `unadopted_collations`.
  `unknown_collations.drop_in_restored_database_with_failed_adoption` required the guess. It now accepts a refusal that changes
  nothing, and then requires its former result after an adoption.
- **Cost:** That refusal, which `dump_after_early_collation_removal` shows.
- **Open, not attempted:** The other expected failures of `unadopted_collations`. `stale_dump_into_collated_collection` passed
  before the first fix, which is kept because the earlier loss took only an upgrade and a `drop`.
