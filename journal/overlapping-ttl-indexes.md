# Two TTL indexes on one field took each other's TTL

- **Found by:** A model's reading of the restore, and its tests on real processes.
- **Symptom:** After a plain backup and restore, a TTL of an hour had the year of another index on its field. With filters that differed
  only by their collation, a restore or a failed adoption deleted documents that the schema or the backup kept, and `mongorestore` failed with 85.
- **Cause:** Three separate comparisons of TTL indexes ignored that a collation changes what a partial filter matches. And a restore
  stored only the longer of two indexes, which the adoption took for a lengthened form of both.
- **Fix:** `ExpiryScope` is the only comparison, and includes the collation if the filter has a string. A restore stores all TTL indexes
  of a field and filter, or none.
- **Tests:** `tests/test_overlapping_ttls.py`.
- **Cost:** A version that changes such an index's collation, or only its spelling, counts as a new TTL. It ends a longer one from a restore.
