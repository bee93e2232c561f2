# A backup lost the suspension of a TTL

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** [`mongorestore` had suspended a schema's TTL](dump-of-a-changed-index.md). A copy from a backup of that time at once deleted
  the documents that the database still kept.
- **Cause:** The backup did not read the suspension.
- **Fix:** `listCollections` with `excludeSchema` reports its end, the backup stores that, and `restoreCollection` sets it.
- **Test:** `test_restore_definitions.py::test_suspended_ttl_stays_suspended_after_a_restore`.
- **Cost:** One optional field in the backup.
- **Limit:** The suspension ends at the same time as in the original, and a copy without its schema has none. A backup that precedes the
  dump's indexes cannot contain their longer TTL.
