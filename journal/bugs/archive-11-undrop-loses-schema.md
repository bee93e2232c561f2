# `undropDatabase` lost the schema

**Found by.** A model-run test of the backup tools.

**Symptom.** A database that was created and dropped between two uploads returned with `schema: null`, and its TTLs never deleted again.

**Cause.** The archiver took the schema from the route, which was gone.

**Fix.** The catalog's request to create a database has its schema, which the stream's descriptor stores. The record of the drop has it too,
for a database that arrived from a region without an archive.

**Test.** `test_undrop_keeps_the_schema`, `test_undrop_a_restored_database_that_was_dropped_during_an_outage`.

**Cost.** A new request.
