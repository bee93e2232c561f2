# After a catalog loss, a repeated `createDatabase` succeeded without a database

**Found by.** A model-run test of suspected bugs. The journal had noted it.

**Symptom.** The catalog lost a creation whose route a directory had. After 4 minutes the repetition succeeded, and inserts timed out.

**Cause.** The check for data ended with the scan.

**Fix.** The catalog records the highest id from before the loss. A repeated creation of such a database always asks its shard, and fails
with 96 if that has none.

**Rejected.** Completing the creation: the catalog cannot tell it from a database that its shard has lost, which would return empty.

**Remains.** A catalog whose scan ended under an earlier release has no such record.

**Test.** `test_repeated_create_after_the_catalog_has_lost_the_first`.

**Cost.** One row, which earlier releases ignore. Such a repetition needs an answer from the home, and takes up to 200 ms longer.
