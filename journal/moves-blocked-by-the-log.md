# Moves failed for space that the log could have released

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** The third move of 32 MB into a region was rolled back, although its smallest disk had 594 of 700 MiB free.
- **Cause:** [Moves wait](moves-that-fill-the-target.md) while the log and the unwritten changes use the space above the margin. A checkpoint
  releases both, but was due only after 256 MiB of log or 210 s, and the move timed out earlier.
- **Fix:** While a disk has no room for moves, but more than its reserve, the log requests checkpoints for all its closed segments.
- **Tests:** `release_the_log_while_moves_wait_for_its_space`, and the fault case `admin_tools.repeated_moves_near_disk_margin`.
- **Cost:** A store with 256 to 512 MiB free, by default, checkpoints after each segment of 16 MiB, and so writes more.
