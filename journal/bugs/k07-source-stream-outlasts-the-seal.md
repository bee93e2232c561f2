# A move's source stream covered times of its target

**Found by** simulator seed 259 with `--archive`, and then a model-run test on real processes. A restore to the time of the first commit in a target without
an archive succeeded without that commit.

**Cause.** The source ended its stream at the time of the decision, while the target continues from the earlier time of the seal.

**Fix.** The stream ends at the seal. Its end can now precede the watermark of a round that has already listed the copy, so an upload keeps the end of an
unstarted stream until the scan is over. Otherwise that round would start a stream that never ends.

**Test.** `test_restore_after_a_move_to_an_unarchived_region`.

**Cost.** If the target has no archive, the times of the write pause are refused too.
