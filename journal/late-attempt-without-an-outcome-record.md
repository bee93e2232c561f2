# A delayed attempt ran after its retry had been answered

- **Found by** model-run tests of the drivers and of the promises.
- **Symptom.** A front paused with a `deleteOne` of a user with `autoCreateRegion`. The retry returned 0, because the
  database was missing, and an insert created it. When the front resumed, it deleted the inserted document.
- **Cause.** The front answered the retry from an empty keyspace, so no outcome record stopped the first attempt. For the
  same reason, the retry of an applied deletion returned 0 through another region after a drop.
- **Fix.** Every retryable write creates a missing database, as updates already did, and so gets a record there.
- **The same mistake elsewhere,** by reading. A refusal leaves no record either, so it must have `NoWritesPerformed`, with
  which a driver reports its first attempt's unknown outcome. The label was missing for a full disk (14031), a lost database
  (96), a missing staged database (26) and `max_sessions` (261). Every refusal of a routed write now gets it in one place.
  The retry of a commit already closes the transaction at its store.
- **Test.** The two tests of deletions in `tests/test_dropped_sessions.py`, `crates/front/tests/front/outcomes.rs`,
  `replacements.late_delete_on_missing_database`, `clients.deletion_retry_on_missing_database`.
- **Cost.** Such a user's `deleteOne` creates an empty database. `deleteMany` is not retryable, and creates none.
- **Rejected.** A fact in the session registry reaches no front of another region, and does not survive a restart. A record in
  the catalog's sessions of dropped databases would turn the retry's 0 into an unknown outcome.
