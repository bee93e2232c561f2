# A failed adoption lost a TTL that collMod had lengthened

- **Found by:** A model-run test of upgrades.
- **Symptom:** A declared TTL index had a [stale collation](inherited-collation-after-drop.md) and a TTL of a day instead of the schema's hour.
  One adoption failed, the next succeeded, and all 100 documents expired. A backup from between the two lost them too.
- **Cause:** The index's scope differed from the declared one, so `extend_ttls` stopped its deletions by erasing `expireAfterSeconds`.
  Only the replacement's build still had the duration, and a failed or abandoned build is dropped.
- **Fix:** If the version has a TTL on the same field and filter, `extend_ttls` sets `is_ttl_suspended` and keeps the duration, which listings
  and backups therefore have. It erases a duration only for a version without such a TTL, after which the catalog counts any new one as a
  change. The adoption also finds the longer TTL of a stale index that the version renames.
- **Tests:** `keep_a_longer_ttl_with_a_stale_collation_through_an_unsuccessful_adoption`, and the fault cases
  `unknown_collations.longer_ttl_with_stale_collation` and `longer_ttl_in_backup_after_failed_adoption`.
- **Cost:** The unreleased format version 2 of the definitions has one more list while a TTL is suspended.
- **Regressions:** [A dump](suspended-ttl-in-a-dump.md) and [a later version](suspended-ttl-after-its-removal.md) activated a suspended TTL.
