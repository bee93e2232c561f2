# A restore that overlapped `eraseDatabase` brought the database back

**Found by.** A model-run test of the backup tools.

**Symptom.** Both commands succeeded, and the documents were readable and archived under a new key.

**Cause.** The restore had read the key before its tombstone, and switched afterwards.

**Fix.** After the tombstones, `FinishErasure` aborts the name's staged copies, and fails if the name has had a database since the drop. A
restore stages before it reads, so it is one or the other. A second drop was rejected, because it could delete a new database.

**Test.** `test_erased_database_does_not_return_through_a_concurrent_restore`, `test_erasure_aborts_the_staged_copies_of_its_name`.

**Cost.** Two more catalog requests. An erasure fails with 48 if an application creates the name meanwhile.
