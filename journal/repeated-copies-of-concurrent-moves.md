# Concurrent moves over a link of 100 kB/s repeat their copies

This bug is open. No fix was attempted.

- **Found by** a model-run test of moves over a limited link.
- **Symptom.** 20 databases of 1 MB moved at once, without writes. After 420 s and 42 MB, between 0 and 9 had arrived in five runs.
  The document counts were intact. At 500 kB/s, 60 such moves finish.
- **Cause.** `listMoves` shows attempts that end with "did not prepare its copy within 1s", which is `FREEZE_TIMEOUT`, or with
  "the target is unreachable", probably from `PART_TIMEOUT`. The next attempt copies from the start.
- **Test.** `open_issues.concurrent_moves_at_low_bandwidth`, an expected failure of about 7 minutes.
