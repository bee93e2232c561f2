# Expiry by an outdated TTL

- **Found by:** Model-run tests of queries, regions and transactions, and a model-run review of their causes.
- **Symptom:** After `applySchema` had raised or removed a TTL, 0 of 100 documents remained in a database that was idle,
  was building an index of the new version, or could not adopt it.
- **Cause:** Only a request announced a schema version, but expiry also runs without requests, on the stored
  definitions. The new TTL was stored only by the last step of a successful adoption.
- **Fix:** A schema's TTL index deletes only what was due when its version was confirmed: by a request's version, or by
  the region's directory with a revocation proof. A newer version suspends these indexes until the adoption's first
  step, or the validators-only step after a failure, has stored its longer and removed TTLs. A failure that an earlier
  release stored does not count as that step.
- **Tests:** `tests/test_schema_ttl.py`, and in `crates/transaction/tests/leader/ttl.rs` the tests of an unconfirmed
  schema and of a version that builds an index. Upgrades from both releases were run by a script outside CI.
- **Cost:** An idle database with due documents makes two or three calls to its directory, and deletes nothing while
  that has no proof. A longer TTL shows in `listIndexes` before the rest of its version. A request still confirms the
  version that its front knew, which may be up to 8 s old on a front that is cut off.
