# validationLevel alone turned off a validator

- **Found by:** A model-run test of leads from reading the code.
- **Symptom:** After a schema declared only `validationLevel`, a collection accepted documents that its own validator
  forbids.
- **Cause:** Any validation option of the schema counted as a validator that replaces the collection's.
- **Fix:** Only `validator` does. A level or an action alone applies to the collection's own validator.
- **Tests:** `test_schema_ownership.py::test_schema_without_a_validator_keeps_the_own_one`.
- **Cost:** None.
