# An own TTL outlasted a skipped declaration without a TTL

- **Found by:** A model-run test of the fixes of schemas and queries.
- **Symptom:** A version declared the key of an own TTL index without a TTL, and the next removed it. A database that had skipped the first
  kept deleting.
- **Cause:** `retiredTtls` listed only declarations with a TTL.
- **Fix:** It lists every declaration on one field that was added under cluster version 5. Those without a TTL are evicted first.
- **Test:** `test_skipped_declaration_without_ttl_stops_own_ttl`, `end_with_the_same_indexes_after_skipped_and_failed_versions`.
- **Cost:** A schema has format 3 also after a version has added such an index.
