# Queued moves filled the target's disks

**Found.** A model-run test of the operator's procedures. After moves of 144 MB into disks of 100 MiB, 34 of 36 moves were
unfinished, no byte was free, and the region refused all writes.

**Cause.** The target took parts until its disk was full, and kept the unfinished copies while the moves retried.

**Insufficient attempt.** A shard took parts only while twice `min_free_disk_bytes` was free on its leader's disk. But free space
is measured once a second, and in that second the moves used the whole margin, for the log and again for the tables.
Followers were not asked.

**Fix.** Each measurement lets a worker's log grow by a quarter of its share of the space above the margin. Beyond that, moves
wait for the next measurement. Followers report this state with their acknowledgements. The margin covers two log segments per
worker, and a log within it gives up its spares. On a full disk a shard deletes an unfinished copy.

**Tests.** `test_moves_wait_for_space_on_the_smallest_disk`, `stop_moves_before_they_use_the_measured_space_of_any_replica`,
`delete_an_unfinished_copy_on_a_full_disk`, and the fault case `procedures.writes_during_excess_moves`.

**Cost.** Moves stop at least 256 MiB earlier, and slow down before that. One nearly full store stops the moves into all its shards.

**Remains.** A move reserves no space, so fewer moves finish than would fit.
