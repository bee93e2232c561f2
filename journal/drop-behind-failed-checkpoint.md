# Drops freed nothing after another program had filled the disks

- **Found by** a model-run test of the operator's tools, with default settings.
- **Symptom.** The stores held 400 MB of recent inserts when the disks filled. All drops succeeded, but 60 s later nothing was free.
- **Causes.** A failed checkpoint was retried with the same frozen changes, so the dropped rows had to fit on the disk before
  the log could go. And a follower stopped applying at 64 MiB of unwritten changes, so it never reached the drop.
- **Fix.** The retry of a checkpoint that found the disk full includes the later changes up to a drop, unless that makes it larger.
  While checkpoints fail, a follower applies up to 64 MiB beyond its share of the memory budget.
- **Cost.** That memory, and the next checkpoint of such a follower can be larger, so it needs more free space at once.
- **Tests.** `test_drop_frees_disks_on_which_checkpoints_of_its_documents_fail` and
  `drop_discards_the_rows_of_a_checkpoint_that_does_not_fit`.
- **Not changed.** Deleted documents and dropped collections of a database that remains still wait for the failed checkpoint.
