# Stores exceeded their memory budget

- **Found by** the project's isolation benchmark, and a model-run test of descriptor exhaustion.
- **Symptom.** Six expensive tenants took a store with a budget of 2 GiB past 3 GiB. A brief lack of descriptors ended the thread that
  returns freed memory.
- **Cause.** Cursors retained uncounted blocks and spare capacity, and mimalloc kept freed pages that an early purge did not release.
  The thread stopped at its first failed read of `/proc/self/statm`.
- **Fix.** Retained documents are [copied and trimmed](retained-storage-blocks.md). A store returns freed pages at once. The thread
  continues after a failed read.
- **Tests.** `tests/test_resident_memory.py`, and `keep_checking_after_a_failed_read` in `src/allocator.rs`.
- **Cost.** At 4,000 transactions/s on 1,000 databases the stores used 0 to 5% more CPU time, in two pairs of runs. With 250,000
  databases, [page faults cost more](event-loop.md); that was not measured again.

Single runs of 600 s with six expensive tenants, on 4 cores:

| Variant | Peak, MiB |
| --- | --- |
| Only the copying and trimming | 2,786 |
| Also without transparent huge pages, which was not adopted | 2,630 |
| Also with immediate purging | 2,432 |

A later run of 600 s with default settings peaked at 2,529 MiB, without an election or a bystander error. With the servers on 4 cores
and the data in memory, the bystanders' p99 was 30 ms.
