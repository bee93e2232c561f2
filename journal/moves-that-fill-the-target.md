# Queued moves filled the target's disks with unfinished copies

**Found.** A model-run test of the operator's procedures. After moves of 144 MB into disks of 100 MiB, 34 of 36 moves were
unfinished, no byte was free, and the region refused all writes.

**Cause.** The target took parts until its disk was full, and kept the unfinished copies while the moves retried.

**Fix.** A shard takes parts only while twice `min_free_disk_bytes` is free on its leader's disk. On a full disk it deletes an
unfinished copy.

**Tests.** The fault case `procedures.moves_beyond_target_capacity`, and `delete_an_unfinished_copy_on_a_full_disk` in
`crates/transaction`.

**Cost.** Moves stop 256 MiB earlier.

**Remains.** A move reserves no space, so fewer moves finish than would fit. A follower with a smaller disk is not asked.

**Open.** Such moves still cause error 14031 for other databases: `procedures.writes_during_excess_moves` is an expected
failure. One run had no free space and refused writes for 50 s. No further fix has been tried.
