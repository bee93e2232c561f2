# Moves fail beside a very slow disk

- **Found by:** A model-run test of the fixes for moves. It is a regression: on 6d89d5c these moves succeed.
- **Symptom:** With 500 ms per log sync on one target store, 4 or 5 of 6 moves failed with 133.
- **Cause:** Moves now wait for the slowest voter, and a waiting move ends after failed attempts.
- **Fix:** A voter that lags for over 4 s no longer paces moves. The case then passed four times, but in two later runs on a
  busy machine 1 and 2 of 6 moves failed with 117: "the target did not prepare its copy within 1s". That is open, and no fix
  has been tried. Nothing is lost.
- **Test:** The case `disks.moves_beside_slow_disk`, an expected failure.
