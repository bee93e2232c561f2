# `ping` as a first statement made `withTransaction` loop

- **Found by** a model-run test of clients and connectors.
- **Symptom.** The `ping` succeeded, and each next statement got a labelled 251.
- **Cause.** Commands without a login skipped the check of their transaction fields, and started no transaction.
- **Fix.** They fail with 263 as a first statement. Later in a transaction they still run.
- **Test.** `test_ping_as_first_statement`.
- **Cost.** None.
