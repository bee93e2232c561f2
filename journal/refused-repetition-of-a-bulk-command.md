# A bulk command reported a refusal for items that it had created

- **Found by** a model-run test of the core.
- **Symptom.** At a stopping front, `createDatabases` failed with 91 and `NoWritesPerformed`, although some databases existed. With a
  second front the driver ran the command again, and `createUsers` reported 51003 for its own users. The new tests also showed errors 18
  and 13 after a revocation, and 51003 after a login of over 10 s.
- **Cause.** If [one item may be late](commands-delayed-by-the-network.md), the others run, the reply is 391, and the connection keeps
  their results for the driver's repetition. The front treated that repetition and its login as new requests.
- **Fix.** The connection remembers that it has unreported results. A stopping front waits up to 2 s for the repetition and runs it.
  Any other refusal of it or of its login, and a repetition that arrives after 10 s, becomes error 6, an unknown outcome.
- **Cost.** A shutdown can take 2 s longer. The audit log has the original refusal, not the 6.
- **Tests.** The `partly_executed` tests of `tests/test_delayed_commands.py`, and the case `async_writes.bulk_creation_at_stopping_front`.
