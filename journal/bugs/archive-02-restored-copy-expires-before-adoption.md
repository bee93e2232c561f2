# A restored copy deleted documents before it had adopted its schema

**Found by.** A model-run test of the backup tools.

**Symptom.** A schema had lengthened the TTL of an index from `createIndexes`. After `restoreDatabase` to an earlier time and 5 idle
seconds, 0 of 100 documents remained.

**Cause.** The archive omits the adopted version, so the copy's own TTLs counted as those of a database without a schema.

**Fix.** The restore marks the TTL collections of a copy with a schema, with the function that the file restore uses
(`hold_ttls_until_adoption`).

**Test.** `test_restore_keeps_documents_whose_own_ttl_the_schema_has_lengthened`.

**Cost.** None.
