# On saturated CPUs a purge missed its deadline, and the lag metric hid that

**Found by.** A model-run test of the operator's tools. The journal had noted the same for a slow disk.

**Symptom.** In a busy database of 300 MB, 8 of 8 compacted documents remained after 1.5 deadlines, with a reported lag of 0.9 s.

**Cause.** Each `compact` added the newest runs to the running purge, which merges from the newest down. A job's budget for purges was
constant, however few jobs ran. The metric was the time since the last job.

**Fix.** A request during a purge is queued for another one, and no newer run joins a purge. With one job per checkpoint, a purge of 32 MB
then took 6 checkpoints instead of 69. The queue is in memory, so a restart repeats every running purge. That alone failed 1 of 2 runs on
saturated CPUs, so a request that has used a fifth of the deadline also gets 16 times the budget, if the disk has the space: 4 of 4 runs
passed. The metric includes the age of the oldest request. A purge still takes as long as merging the database, so a slower disk or CPU
can make it late, which the metric now shows.

**Test.** `test_erasure_on_saturated_cpus.py`, `repeated_requests_neither_postpone_a_purge_nor_are_lost`.

**Cost.** A late purge delays its shard's checkpoints, and so can slow its writers. The queue needs cluster version 5.

**Review by a second model.** No fix meets a fixed deadline on an arbitrarily slow disk, because an erasure needs at least one write. The larger budget
was a real attempt, and a purge already skips the untouched tables of the oldest run.
