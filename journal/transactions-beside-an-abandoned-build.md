# Dropping abandoned builds disturbed transactions

- **Found by:** A model-run test of the fix for abandoned index builds.
- **Symptom:** The repair of a transaction older than a minute dropped a running build. A transaction whose update matched
  nothing could fail with 112.
- **Cause:** A repair keeps each statement's time, and the age of a build was an absolute difference. The drop of a build was a
  write, even if the statement changed no document.
- **Fix:** A statement drops only builds that are older than itself. In a transaction, it keeps the drop only if it writes a row.
- **Tests:** `keep_a_recent_build_when_a_repair_repeats_an_old_statement`,
  `keep_a_transaction_free_of_writes_beside_an_abandoned_build` and `tests/faults/build_lifetimes.py`.
- **Cost:** None.
