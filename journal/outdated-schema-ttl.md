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
- **Second fix:** A model-run test of mixed faults found that a request which its front had held through an outage of 20 s
  still confirmed its old version, because the directory was recovering too. The version now carries the front's time, and
  confirms only documents that were due up to 1 s after it. `delete_nothing_by_the_version_of_a_request_from_before_the_due_time`
  shows it. If a front's clock is over 1 s behind, only the directory confirms the latest documents, and requests wait up to 1 s.
- **Third fix:** A model-run check showed that a front whose clock was 30 s ahead still confirmed the old version. The router now clears the time
  in a request that it has held for 1 s by its monotonic clock (`clear_the_time_of_a_schema_hint_in_a_late_resend`).
- **Fourth fix:** A model-run test with skewed clocks lost documents to such a request that had waited in a paused store's socket.
  [A front now returns the leader's own time](front-clock-ahead-of-a-raised-ttl.md), which replaces the second and third fixes.
