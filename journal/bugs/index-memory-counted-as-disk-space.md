# The memory of indexes counted as needed disk space

- **Found by:** Repeated runs of `tests/disks/test_write_bursts.py` on a busy machine, whose setup failed in 5 of 21.
- **Symptom:** 120 MB of inserts counted as up to 204 MiB, so a store with 224 MiB free and a margin of 32 MiB refused writes with 14031.
- **Cause:** One figure served as both the memory of the unwritten changes and the disk space that their checkpoint needs. Since large databases reserve
  their index's memory when they write, it has most of their rows twice.
- **Fix:** A change set records which part of its memory is for indexes. The free space and a shard's size exclude that part.
- **Test:** That test, and `reserve_no_disk_space_for_the_index_of_unwritten_changes` in the storage crate.
- **Cost:** None measured.
