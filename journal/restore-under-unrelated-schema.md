# A restore compared the schema versions of two clusters

- **Found by:** A model-run check of the fixes to restores and retries. A model-run review of the fix found the last two
  variants below.
- **Symptom:** A standby cluster raised a TTL. Its backup, restored into the original cluster, gave exit code 0 and 0 of
  100 documents.
- **Cause:** The restore guessed that the target's schema was the newer one: from a higher version number of another
  cluster, from a violated unique index, and for a file of format 1 or 2 from any version above 1. It also took a
  database's own, longer TTL index as protection, although the schema's shorter one was added beside it.
- **Fix:** A backup records a random number of its catalog's history, and versions are compared only if the target has
  that history. One check, after the documents are copied and before the switch, covers every fill order: if a schema
  that is not known to be current would add an expiry, the database is restored without it.
- **Tests:** The three tests with `another_cluster` in their names in `test_restore_definitions.py`, and
  `test_ttl_upgrade.py::test_backup_without_versions_keeps_its_ttl_under_any_version`.
- **Cost:** A schema that really is newer is treated in the same way if the file is from another cluster, has format 1
  or 2, or is more than 64 catalog elections old. A database that loses its schema is copied twice.
