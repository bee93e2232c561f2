# A burst of inserts took all disks to 0 bytes

- **Found by** a model-run test of the operator's tools (`write_bursts.drops_after_write_burst`).
- **Symptom.** With `min_free_disk_bytes` of 30 MB, inserts of 200 MB/s filled three disks of 250 MiB within 1.3 s. Drops then
  timed out, and writes did not resume.
- **Cause.** Free space was measured once a second. Neither the log written since then nor the checkpoints that had ended counted.
- **Fix.** A worker may log an eighth of its share of the measured spare space plus `min_free_disk_bytes`. It requests the next
  measurement at half of that, and its writes wait if they reach the limit first. The measurement is a job of its own, at
  normal priority. Subtracting the logged bytes instead would refuse writes that fit into recycled segments.
- **Cost.** A nearly full disk is measured more often: at the default margin, after each 16 MiB of a node's log.
- **Limit.** Writes that were already admitted still use a part of the margin: 9 of 29 MiB in that case.
- **Test.** `test_burst_of_inserts_leaves_free_space`.
