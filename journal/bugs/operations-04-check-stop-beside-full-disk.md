# `check-stop` approved a stop beside a full or stalled disk

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After the approved stop, all inserts failed with 14031 or timed out.
- **Cause:** A replica's state ignored its disk, and the command ignored the store's `waitingFor`.
- **Fix:** The command does not count a store or catalog node whose disk is awaited, also while it is being decommissioned, and the
  replicas of a stopping store are `down`. A first version made a replica with only its reserve
  [`blocked`](durability-01-check-stop-beside-stalled-disk.md). Three tests showed that this is wrong: it still acknowledges reads and drops.
- **Test:** `test_check_stop_beside_full_disk`, `test_check_stop_beside_stalled_disk`.
- **Cost:** With two full disks of three, `check-stop` approves no stop, although writes are refused already.
