# One region stalled or failed a restore into several

- **Found by:** A model-run test of the operator's tools.
- **Symptoms:** While one region lacked disk space, the restore copied nothing into the others for 5 minutes. Beside 300 local databases,
  all databases behind a link of 3 Mbit/s failed with a timeout.
- **Cause:** All regions shared the [scheduler for refused copies](restore-on-small-disks.md) and the [window](restore-over-a-slow-link.md).
  Inserts elsewhere counted as space that the full region would release, and local replies enlarged the slow region's window.
- **Fix:** Each target region has its own scheduler and window. A shared window still protects the link to the front, and a batch
  occupies it only while it is sent.
- **Tests:** `test_region_without_space_delays_no_restore_into_another`, `test_replies_of_one_region_enlarge_no_window_of_another`, and
  the fault cases `admin_tools.restore_beside_region_with_small_disk` and `restore_into_local_and_slow_region`.
- **Cost:** The restore buffers up to 32 MiB for each region.
- **Remains:** A waiting copy occupies one of the `--concurrency` slots, so that many of them still delay the other regions.
