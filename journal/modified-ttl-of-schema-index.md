# A TTL that collMod raised was reverted

- **Found by:** Model-run tests of operations, queries, transactions and regions.
- **Symptom:** `collMod` raised the TTL of a schema's index. An unrelated schema version, or a restore, set it back and
  deleted the documents.
- **Cause:** The index had two owners, and nothing recorded the change.
- **Fix:** `collMod` refuses a schema's index with 20. Stored databases may already have such a TTL, and cannot tell it
  from one that a skipped version has shortened. So the catalog now records the version at which each TTL last changed
  (`stored_schema.rs`), and an adoption shortens a TTL only if that version is newer than the adopted one. A restore
  carries over a TTL that is longer than the backup's schema declares.
- **Tests:** `test_schema_ttl.py::test_coll_mod_cannot_change_an_index_of_the_schema` and
  `test_restore_definitions.py::test_extended_ttl_lasts_until_a_version_changes_it`. `tests/test_ttl_upgrade.py` opens
  such a database of release 6d89d5c, and restores its backup.
- **Cost:** A new stored form of schemas. A shorter TTL that an earlier release accepted, and that a database had not
  adopted at the upgrade, is indistinguishable from `collMod`: it applies only once a later version changes that TTL
  again.
- **Later:** A model-run check of this fix showed that a restored copy took any recorded TTL change for a new one. A
  first adoption now shortens no TTL; the restore decides that.
