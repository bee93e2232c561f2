# A database that was restored without its schema kept an outdated TTL

- **Found by:** A model-run test of the operator's tools, once, and reproduced with a backup of release 6d89d5c.
- **Symptom:** A database could not adopt a version that raised or removed a TTL. Its restored copy had 0 of 2 documents, with
  `--without-schemas`, or if that version also added a TTL, which makes the restore omit the schema.
- **Cause:** That release kept the old TTL after a failed adoption. The restore made it the database's own, and no adoption followed.
- **Fix:** `detach_schema` gives each TTL of the schema the longest value of the database, the file's definition and, without
  `--without-schemas`, the cluster's definition. If one of them lacks the TTL, the index has none. A warning names each change.
- **Tests:** `test_ttl_upgrade.py::test_backup_with_an_outdated_ttl_keeps_its_documents` and
  `test_restore_definitions.py::test_database_without_its_schema_gets_the_longer_ttl`.
- **Cost:** If the definition with the longer TTL is the older one, documents stay until the operator runs `collMod`.
