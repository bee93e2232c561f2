# A region restore deleted the documents of an idle database through an older schema

**Found by.** A model-run review of the fixes of restores.

**Symptom.** The target had version 1 of a schema, with a TTL that version 2 had removed. A database without a request since then was restored with 0 of 100
documents.

**Cause.** The target's schema was compared only with the database's definitions, which still had that TTL.

**Fix.** `restore --archive` passes the newest archived schema in `source.schema`, and the store applies its longer and removed TTLs to the definitions before
it compares them. A first fix compared the two schemas in the command line, which also refused databases without such documents.

**Test.** `test_region_restore_keeps_the_documents_of_an_idle_database`.

**Cost.** A `restoreDatabase` with `source` but without `source.schema` compares only the stored definitions.
