# `check-stop` approved a stop beside a stalled disk that had nothing to write

- **Found by:** a model-run test of [the first fix](durability-01-check-stop-beside-stalled-disk.md).
- **Symptom:** The stalled node was ready and `healthy`. After the approved restart of a second, no write succeeded.
- **Cause:** A stall was the age of the running log write, and an idle log has none.
- **Fix:** A log that has been idle for 1 s overwrites the block after its last frame with zeros, and syncs it. That counts like a write. After
  an error it writes an empty frame, which stops the node if it fails five times. Empty frames as probes were rejected, because they use
  the space that a full disk keeps for drops. A sync alone may never reach the device.
- **Tests:** `tests/cli/test_idle_stalled_disks.py`, `report_an_idle_disk_as_stalled_until_a_sync_is_fast`, `stop_an_idle_node_whose_syncs_fail`.
- **Cost:** One 4 KiB write and sync per idle worker and second, for which a commit that arrives meanwhile waits. A busy log never probes. An idle
  node whose disk fails now exits without waiting for a write.
