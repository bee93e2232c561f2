# Full disks deadlocked a region
A model-run test of durability found it. With disks of different sizes, the two smaller ones filled completely, and `dropDatabase`
hung. A single full store never recovered after the drop. Deletes, and stores with many threads, used up the reserve.

**Cause.** A leader looked only at its own disk, and a worker only at its own unwritten changes. A full follower stopped applying, so
it never reached the drop.

**Fix.** A leader refuses writes when no reachable majority has space. A full follower applies while its memory allows, and gives up
its spare log segments. If it is blocked, it discards a replica whose leader's copy is smaller, or would fit after a truncation of
the log, under the rule for damaged replicas. Deletes are refused once the log cannot grow. The reserve counts the changes of all workers. Followers that refuse appends were not
chosen, because they would block the drop.

**Cost.** With one store full and another down, writes are refused.

**Tests.** `refuse_writes_when_no_majority_has_disk_space` and `tests/test_unequal_disks.py`.
`test_full_store_removes_its_recycled_log_segments` shows that 6d89d5c kept its spare segments on a full disk.
