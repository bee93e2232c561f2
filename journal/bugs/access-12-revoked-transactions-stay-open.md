# A revoked user's transactions and cursors stayed open

**Found by.** A model-run test of access control.

**Symptom.** `currentOp` listed an idle transaction 12 s after `dropUser`, and cursors kept their memory for 10 minutes.

**Cause.** A revocation only marked connections.

**Fix.** It also aborts transactions and closes cursors. Threads learn of it at different times, so each ends only what has at most the
revoked credential's `revocation_count`.

**Test.** `tests/security/test_revoked_transactions.py`.

**Cost.** None.
