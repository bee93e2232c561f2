# `check-stop` approved a stop beside a full or stalled disk

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After the approved stop, all inserts failed with 14031 or timed out.
- **Cause:** A replica's state ignored its disk, and the command ignored the store's `waitingFor`.
- **Fix:** The state [`blocked`](durability-01-check-stop-beside-stalled-disk.md), also for catalog nodes. The command reads the store's
  `waitingFor` too, because during an upgrade the leaders still run 0.4.0. The replicas of a stopping store are `down` even while it is
  being decommissioned.
- **Test:** `test_check_stop_beside_full_disk`, `test_check_stop_beside_stalled_disk`.
- **Cost:** With two full disks of three, `check-stop` approves no stop, although writes are refused already.
