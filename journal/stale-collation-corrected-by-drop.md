# `drop` changed the filter of an index with a stale collation

- **Found by:** A model-run test of the fixes of declared collations.
- **Symptom:** `mongorestore --drop` of an upgraded database's own dump left 1 of 100 documents under a partial unique index with a string range,
  and none under such a TTL index.
- **Cause:** [Resolving an unknown origin](unknown-collation-origin.md) also corrected an index that an earlier release had left stale, so the
  dump's documents met another filter than the one that they were written under.
- **Fix:** That part is undone. An index is taken to inherit only if it has its collection's collation.
- **Tests:** `keep_the_stale_collation_of_a_string_range_in_a_drop`, and in `dumped_collations` the fault cases `range_ttl_with_stale_collation` and
  `range_unique_index_with_stale_collation`.
- **Cost:** Only a new version, and no longer a second `drop`, corrects a stale index (`unknown_collations.drop_before_upgrade`).
