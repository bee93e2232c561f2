# A restore deleted documents by an own TTL that the schema had raised

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** After the backup, a version declared a database's own TTL index with a longer TTL, and added another TTL. `restore --drop`
  exited with 0 and kept 620 of 5,000 documents.
- **Cause:** Such a copy [adopts its schema after the documents](ttl-before-a-failed-adoption.md). Until then it looked like a database
  without a schema, whose own TTLs delete without a confirmation of the version.
- **Fix:** The restore marks each such collection as declared, and every TTL of a declared collection needs the confirmation. The adoption
  removes the mark from a collection that the schema omits.
- **Tests:** `test_own_ttl_waits_for_the_adoption_that_follows_the_documents`, and the fault case `restored_ttls.restore_of_raised_own_ttl`.
- **Cost:** Such a copy holds its expired documents until the adoption.
- **Second fix:** The same test lost documents in two more ways.
  - After a failed first adoption, an idle database deleted by an own TTL that a later version had raised. A stored failure now also shows
    that the database has a schema (`test_own_ttl_needs_a_current_version_after_a_failed_first_adoption`,
    `restored_ttls.raised_own_ttl_before_first_adoption`).
  - A database that was [restored without its schema](outdated-ttl-without-a-schema.md) kept the short TTL. An own index now gets the longer
    or removed TTL of a definition that declares it (`test_database_without_its_schema_gets_the_declared_ttl_of_an_own_index`,
    `restored_ttls.previous_backup_with_raised_own_ttl`).
