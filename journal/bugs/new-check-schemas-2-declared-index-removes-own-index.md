# A declared index removed or renamed an own one

- **Found by:** A model-run test of the fixes of schemas and queries.
- **Symptom:** An own index without a TTL was gone after one version had declared a TTL on its key and the next had withdrawn it. Without
  the TTL it kept the declared name, so the application's `createIndexes` got 85. A database that skipped the version kept its index.
- **Cause:** The [fix for equivalent indexes](user-03-equivalent-indexes.md) merged both into one record, which has one name and one TTL.
- **Fix:** A version changes an own index only by taking over its TTL, or through a declaration of its name or of the text index. Any other
  stays beside the declared one, unlisted and without expiry, and is in backups. Storing its specification beside one set of entries was
  rejected: that needs a new format, so nothing could be kept before the finalization.
- **Test:** `test_own_index_outlasts_a_declared_ttl`, `test_superseded_own_index_survives_a_backup`, and the seeded
  `end_with_the_same_indexes_after_skipped_and_failed_versions`.
- **Cost:** As under 0.4.0, both indexes are built, written and counted, until `dropIndexes` removes the own one. A change stream reports no
  drop of it.
