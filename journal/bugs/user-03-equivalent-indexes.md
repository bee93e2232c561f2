# An adoption created a second, equivalent index

- **Found by:** A model-run test from the view of an application team. The test of regions found the hint.
- **Symptom:** A version declared the key of an own index under another name. The old TTL overrode the declared one, a hint by the key
  failed with 27, and `mongorestore` of the dump failed with 85.
- **Cause:** An adoption matched own indexes only by name, and `applySchema` did not compare the declared ones.
- **Fix:** A declared index takes over every index with its signature. `applySchema` refuses equivalent indexes, and of those in a stored
  definition the shortest TTL stays, which was the effective one. In stored databases and restored backups, listings and hints omit the
  superseded index at once, and a maintenance step drops it before anything expires. Dropping it while decoding was rejected, because after
  a rollback 0.4.0 would use an index that writes had skipped.
- **Later:** An own index [stays unlisted instead](new-check-schemas-2-declared-index-removes-own-index.md), and
  [the maintenance step is gone](new-check-schemas-5-upgrade-drops-own-ttl.md).
- **Test:** `test_longer_ttl_replaces_an_equivalent_index`, `test_dump_restores_after_a_schema_renames_an_index`,
  `test_hint_after_declaring_an_existing_index`, `crates/query/tests/schema_histories.rs`.
- **Cost:** The replaced name is gone, for hints and for `createIndexes`. Parsing changed definitions compares each pair of a collection's
  indexes, and a statement tests one more flag.
