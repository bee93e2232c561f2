# Moves failed beside a very slow disk

- **Found by:** A model-run test of the fixes for moves. It was a regression: on 6d89d5c these moves succeeded.
- **Symptom:** With 500 ms per log sync on one target store, 4 or 5 of 6 moves failed with 133. After the first fix, some still
  failed with 117: "the target did not prepare its copy within 1s".
- **Cause:** Moves waited for a voter that never caught up. And a commit waits for its leader's own log, so where the slow store led
  the target, the last part of a move took up to two syncs.
- **Fix:** A voter with long syncs that lags for over 4 s no longer paces moves. After three consecutive log writes of over 187 ms,
  a leader hands over if a majority has fast disks, and declines leadership for 6 s.
- **Cost:** The handover ends the shard's open transactions with a retryable error. If most disks are that slow, moves can still fail.
- **Tests:** `stress_known.moves_to_leader_with_slow_disk`, in which 8 of 24 moves failed without the handover;
  `disks.moves_beside_slow_disk`; `hand_over_when_only_the_leader_has_slow_syncs`.
