# A Mongoose rerun omits a save after a lost read and a timed-out one

- **Found by** a model-run test of [an earlier fix](omitted-save-after-two-refused-reads.md), in 5 of 5 runs. 6d89d5c has it too.
- **Symptom.** A rerun's first read is lost, and its second one, with `maxTimeMS=100`, gets error 50. The third attempt commits
  without the save of a document that was loaded outside the callback.
- **Cause**, by reading. For an error that is not transient, `register_local_abort` registers that no rerun follows, which voids
  the required writes. The callback throws the first error, so one does follow.
- **Fix.** None was attempted. The bug is open.
- **Test.** `timed_out_siblings.rerun_after_timed_out_sibling`.
