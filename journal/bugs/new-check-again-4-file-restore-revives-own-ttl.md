# The restore of a file revived an own TTL that the schema had taken over

- **Found by:** A model-run review of the fixes of schemas and restores.
- **Symptom:** After a backup, a version took over an own TTL under another name, or took it over and the next removed it. The copy had the
  old TTL, and deleted documents that the source kept.
- **Cause:** `--without-schemas` matched declarations by name, whereas an adoption matches by signature, and it did not know the retired TTLs.
  The variant with the schema was closed by the fix of new-check-restores-1. That applied every retired TTL, also to an own index
  that was created after the removal.
- **Fix:** The restore compares signatures, and gets `retiredTtls` from `listSchemas` with `showHistories`. It applies those after the file's
  version, or all if another cluster assigned that. With the schema, it sends the file's version if an earlier retired TTL matches an own one.
- **Test:** `test_restore_without_the_schema_lengthens_an_own_ttl`, `test_restore_without_the_schema_removes_a_retired_own_ttl`,
  `test_restore_of_a_file_removes_a_retired_own_ttl`, `test_restore_applies_an_earlier_retirement_once`.
- **Cost:** One more field in that reply. A copy with such a later own TTL adopts its schema after its documents are inserted.
- **Limits:** A file has no retired TTLs, so only the target cluster's apply. Its version is read just after the database's snapshot, so a
  removal between the two reads counts as applied.
- **Changed test:** The case `other_name` of `test_database_without_its_schema_gets_the_declared_ttl_of_an_own_index` expected the old TTL,
  from before adoptions matched by signature. It now expects the declared one, and the new case `other_key` the old one.
