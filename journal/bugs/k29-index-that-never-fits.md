# An index that never fitted filled the disk at each attempt

- **Found by** a model-run test of [the rules for full disks](../storage/bugs.md#three-writers-took-the-last-space-of-full-disks).
- **Symptom.** A schema added 400 MB of indexes to one database on disks of 400 MiB. Another database had 51% to 67% of its inserts refused with 14031, for as long as the first was in use.
- **Cause.** A build stopped only on a full disk, where all writes are refused. The deletion of its rows then wrote as much again at full speed, and the next request after that started another build.
- **Fix.** After its first 8 MiB a build waits at the margin that moves leave, and fails after 10 s there. It is tried again after a minute, and only outside the margin.
  Within the margin, background deletions write 8 MB/s per database. Such a failure refuses no writes, like that of a violated index. Smaller builds keep their rule, because requests wait for them.
- **Failed attempt.** Failing at once at the margin ended a build after 48 MB, although the log's checkpoint then freed over 150 MB. It also left 2% refused, during the deletions.
- **Tests.** `test_index_that_never_fits_leaves_space_for_other_databases[large]`, and `stop_only_a_large_index_build_at_the_margin_of_the_disk`.
- **Cost.** Within the margin, an index of over 8 MiB is not built even if it would fit, and a large drop or expiry is slower.
- **Open.** A merge keeps its inputs until it ends, whatever the free space. With a margin of 64 MiB, merges of that database needed 100 MiB, and 7% to 23% of the inserts around one attempt were refused in three runs.
  The parameter `small` of the test is an expected failure. `createIndexes` has no margin: it is a client's write, and is not repeated. Writes that wait on a disk that fills at once were not examined.
