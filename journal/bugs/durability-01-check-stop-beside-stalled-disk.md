# `check-stop` approved a restart beside a stalled disk

- **Found by:** a model-run test of storage and replication.
- **Symptom:** With one store's syncs blocked, the restart of a second was approved, and no insert succeeded for 30 s after it was back.
- **Cause:** A stalled voter answers heartbeats, so it was `healthy` and was never suspended. The restarted store then needed all three
  voters.
- **Fix:** A voter is `healthy` only if it receives entries as they are written, can grow its log and is not damaged. Otherwise it is
  `blocked`. A log write that stalls for 6 s suspends the voter, as silence does. Reporting it as `recovering` was rejected: placement would
  stop rebalancing, which is what relieves a full store.
- **Test:** `tests/cli/test_stalled_disk_restarts.py`.
- **Cost:** A new variant in the reports, under cluster version 5. Before the finalization such a replica is `recovering`, which pauses
  rebalancing. `status --check` now also fails while a follower reads its catch-up from the disk. If a store stalls for over 6 s, a
  second dies and the first disk then recovers, the shard waits for the second, because the first is suspended. 0.4.0 resumed.
