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
  schema and of a version that builds an index. `tests/test_ttl_upgrade.py` opens such databases of release 6d89d5c.
- **Failed attempt:** Trusting a request's version alone still deleted the documents after its front had been paused. A
  request that finds due documents now asks the directory first, and its version counts only if that names no newer one
  within 200 ms.
- **Cost:** Two or three calls to the directory before a deletion, at most ten times a second per database. An idle
  database deletes nothing while the directory has no proof. A longer TTL shows in `listIndexes` before the rest of its
  version. A region that is cut off cannot learn a version, so its requests confirm the old one for up to 8 s.
