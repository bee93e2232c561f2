# A restored database ignored a shorter TTL

- **Found by:** A model-run check of the fixes to restores and retries.
- **Symptom:** A database that could not adopt its schema at its restore adopted a later version, but kept its longer TTL.
- **Cause:** A first adoption shortened no TTL, because nothing recorded the version for which the restore had set them.
- **Fix:** The restore attempts the adoption before the switch. The stored failure has that version, and a TTL that a
  later version changes applies.
- **Tests:** `test_restore_definitions.py::test_later_version_shortens_the_ttl_after_a_failed_adoption`.
- **Cost:** `listSchemaFailures` shows such a database only after a use that is at least 5 s after its restore.
- **Second fix:** If the shortening version also failed at first, it replaced the stored one. The state now keeps the first
  failed version too, in format version 2. `test_version_that_fails_first_shortens_the_ttl_after_a_restore` shows it.
