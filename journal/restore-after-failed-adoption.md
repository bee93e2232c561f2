# A restore dropped a schema's indexes

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A database whose own index had the name of a newer version's index lost the schema's unique index in a
  restore, without a warning.
- **Cause:** The restore noticed a failed adoption only through a failed insert. A conflict of names fails none.
- **Fix:** The restore checks the copy's adopted version before it inserts, and otherwise gives it the backup's indexes.
- **Tests:** `test_restore_definitions.py::test_database_that_cannot_adopt_keeps_its_unique_index`.
- **Cost:** Two round trips per database with a schema.
