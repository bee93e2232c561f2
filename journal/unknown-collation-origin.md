# After an upgrade or a restore, `drop` left an inherited collation

- **Found by:** A model-run test of upgrades.
- **Symptom:** [The bug after `drop`](inherited-collation-after-drop.md) remained in a database that had adopted no version since an upgrade or a
  restore. A collated dump failed there with 86.
- **Cause:** Only an adoption recorded whether an index inherits its collation, and a database does not store its schema's definition.
- **Fix:** The leader answers such a `drop` or `create` with `SchemaRequired`, and the statement takes the origin from the definition that the
  front resends. No TTL's duration changes. The catalog has only the newest version, so that decides also in a database that cannot adopt it.
  If it does not declare a unique index, or a TTL index with a string in its filter, that may inherit, `drop` fails with 20.
- **Regression of the first version:** `drop` also corrects an index that an earlier release left stale, so that database's own dump then
  conflicted with it (86). A dump's collated TTL is now skipped if the schema's uncollated one matches a subset of its documents.
- **Later regressions:** [That correction](stale-collation-corrected-by-drop.md) lost documents and is undone, and
  [an unadopted version](collation-origin-from-an-unadopted-version.md) no longer decides for an uncollated index.
- **Tests:** `crates/query/tests/declared_collations.rs`, and in `unknown_collations` the fault cases `drop_after_upgrade`,
  `drop_in_restored_database_with_failed_adoption`, `collated_dump_into_upgraded_database` and `dump_with_stale_collation`.
- **Cost:** One more round trip for those commands, and the refusal.
- **Open:** An index whose collection was dropped before the upgrade stays stale until the next version
  (`unknown_collations.drop_before_upgrade`). Correcting it needs a build over existing documents, which was the
  [second failed attempt](inherited-collation-after-drop.md).
- **Refuted lead:** `mongorestore` of `"a"` and `"A"` from an uncollated dump into a case-insensitive collection with an inheriting unique index
  logs 11000 for one and exits with 0. MongoDB 7 does the same, and with `--drop` both systems restore both documents. An index that declares
  the collation itself outlasts `--drop`, and refuses one as declared.
