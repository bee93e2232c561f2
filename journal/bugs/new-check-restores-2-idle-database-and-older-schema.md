# A region restore deleted the documents of an idle database through an older schema

**Found by.** A model-run review of the fixes of restores.

**Symptom.** The target had version 1 of a schema, with a TTL that version 2 had removed. A database without a request since then was restored with 0 of 100
documents.

**Cause.** The target's schema was compared only with the database's definitions, which still had that TTL.

**Fix.** `restore --archive` also compares it with the newest archived schema, and fails that schema's missing databases unless `--accept-ttl` is given.

**Test.** `test_region_restore_keeps_the_documents_of_an_idle_database`.

**Cost.** That comparison ignores whether a collection has documents. A direct `restoreDatabase` with `source` does not make it.
