# A restore made a schema's validator permanent

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A restored database that violated its schema's unique index kept a validator that the schema had removed,
  also after it had adopted that version.
- **Cause:** The restore created the schema's validator and indexes as the database's own.
- **Fix:** It takes the options from the database's own definitions, and marks the schema's indexes as such, so the
  first adoption replaces them.
- **Tests:** `test_restore_definitions.py::test_previous_version_does_not_outlast_the_adoption`.
- **Cost:** None.
