# A stream rejected the `$clusterTime` after 262,000 control commands

**Found by.** A model-run test of change streams.

**Symptom.** `startAtOperationTime` with a reply's `$clusterTime` failed with 286.

**Cause.** Its increment counts the catalog's commands, and grew into the bits that mark an object mapper's session.

**Fix.** The increment wraps below the counters of undated commits.

**Test.** `test_start_at_the_cluster_time_after_many_control_commands`.

**Cost.** When it wraps, a driver keeps the earlier position until the next second, which can cost a control command one repetition.
