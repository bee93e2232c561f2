# A move failed with 96 when its snapshot was revoked

- **Found by:** a model-run test of the [limit on retained changes](limits-02-snapshots-retain-overwritten-versions.md), which introduced the bug.
- **Symptom:** Beside cursors of other databases, `moveDatabase` failed with 96, which also means that the database is lost.
- **Cause:** The move treated the failed export like a disk error. Read from the code: a rebalancing move ended at its first revocation,
  a base image of the archive could be revoked while smaller cursors stayed, a statement could restart without end, and a transaction
  reported a disk error.
- **Fix:** A revocation is a failure of its own. `Snapshot::raise_priority` makes the limit revoke a snapshot only after all others. Base
  images have it, and so have the later attempts of moves and statements. The third revocation fails a move with 117 and a statement
  with 146. Exempting those snapshots was rejected, because memory would be unbounded again.
- **Tests:** `tests/moves/test_revoked_move_snapshots.py`, `revoke_snapshots_with_priority_last`, `report_only_the_third_revocation_of_a_snapshot`
  and `crates/transaction/tests/leader/revoked_snapshots.rs`. No test shows the priority of a base image.
- **Cost:** Cursors end earlier beside such work. If the snapshots with priority alone exceed the limit, a database that has just arrived can
  still get a gap in the archive until its next base image, during which a restore is refused.
