# A restore revived an own TTL that the schema had taken over and removed

**Found by.** A model-run review of the fixes of restores.

**Symptom.** A copy from before those two versions kept the TTL of `createIndexes`, and deleted all 100 documents.

**Cause.** The archive omits the adopted version, so the copy skipped every retired TTL. Another cluster's schema has none of them.

**Fix.** The definitions, which are archived, record the newest retirement that has applied. The archive's schemas include the retired TTLs, and a region
restore applies them. Treating all as new was rejected: it removes an index that the application has created after the removal.

**Test.** `tests/archive/test_restored_ttl_versions.py`.

**Cost.** One more value in format 4 of the definitions, and the catalog query `ListStoredSchemas`. A file restore without a schema version applies all retired
TTLs.
