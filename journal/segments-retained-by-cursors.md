# Idle cursors retain other databases' old versions on disk

- **Found by** a model-run test of the promises.
- **Symptom.** A tenant with ten small documents repeatedly changed one and left a cursor open, while a database on the same
  shard kept overwriting 24 MB. After 34 to 51 cursors, segments took about 490 MiB of a 600 MiB disk, and that database's
  writes failed with 14031. They resumed within 3 s after the cursors were closed. Nothing was lost. `6d89d5c` has it too.
- **Cause.** Each table of a snapshot holds its whole segment, which the shard's databases share. Cleanup keeps the file
  until its last reader ends. No limit counts those bytes, and a full disk ends no snapshot.
- **Not fixed.** Two designs were considered, and neither was implemented, for lack of time to test it:
  - Punching holes around the tables that are still read. `Segment` counts its readers per file and not per range, so
    a mistake would give a snapshot zeroed blocks.
  - Ending the oldest snapshots on a full disk. The engine would have to attribute obsolete segments to snapshots.
    Without that, a full disk would end cursors and backups that retain nothing.
- **Test.** `pinned_segments.cursors_beside_overwritten_database`, expected to fail. It needs `unshare`.
