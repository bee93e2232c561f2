# A retry ran again after its user was recreated

- **Found by** model-run tests of transactions, request histories, drivers and regions.
- **Symptom.** With `dropUser` and `createUser` between a lost reply and the retry, a commit or write was applied twice.
- **Cause.** The key of an outcome record was a hash of the user's id.
- **Fix.** The key covers the name. A write also looks for a record under the old key, and a `recoveryToken` of version
  1 still selects that key.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** A second lookup for a session's first write to a database.
