# A tenant escaped a new validator

- **Found by:** A model-run test of regions.
- **Symptom:** A user filled the 1 MiB of definitions. The schema's next validator did not apply, and violating inserts
  succeeded.
- **Cause:** The failure of the validators-only step was ignored.
- **Fix:** The stored failure says that the validators are missing, and the database refuses inserts and updates with 20
  until a retry stores them. Reserving room instead would not cover the limit on the number of collections, or any other
  cause.
- **Tests:** `test_schema_ownership.py::test_full_definitions_do_not_disable_a_new_validator`.
- **Cost:** Such a database accepts no new document until its owner drops a definition.
- **Later:** A model-run check of this fix found that a version without any validator could block inserts. The
  validators-only step no longer creates collections that have no validation option
  (`test_full_definitions_refuse_no_write_without_a_new_validator`).
