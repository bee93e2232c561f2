# Bulk moves took the catalog's leader to 9 GB

- **Found by** a model-run stress test.
- **Symptom.** With 450,000 databases, 9 clients sent `moveDatabases` with 10,000 names each. The leader passed 3 GiB within seconds.
- **Cause.** The catalog takes one snapshot per row that needs a job, and the directory two per lookup. Each built
  [its own index](limits-01-each-snapshot-copies-unwritten-changes.md).
- **Fix.** That of the storage engine. A snapshot now takes a few hundred bytes, so the catalog is unchanged.
- **Test.** `test_bulk_moves_keep_the_catalog_within_its_budget`, now with a limit of 1.25 times the budget.
- **Cost.** None beyond that fix.
