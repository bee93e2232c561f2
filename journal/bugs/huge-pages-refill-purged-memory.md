# Huge pages refilled the memory that a store had returned

- **Found by** the first run of `scripts/benchmark_limits.py` for 10 minutes, with the new gauge `process_allocated_bytes`.
- **Symptom.** One store's resident memory rose from 70 to 330 MiB above its allocations, by about 1 MiB/s, and stayed there. Its peers had 55 to 95 MiB.
  226 MiB of its resident pages held only zeros. The ranges of 2 MiB with a resident page came to 1,680 MiB, at a budget of 1,024.
- **Cause.** The heap asks for transparent huge pages. With the default `max_ptes_none` of 511, `khugepaged` collapses every range that has one resident page, at 1.6 MiB/s for the whole machine.
  jemalloc counts the refilled pages as returned, so no purge reaches them. A run of minutes on a shared machine hides this. A store with its own machine would reach the larger figure in under an hour, by calculation.
- **Fix.** The memory thread compares the resident size with jemalloc's `stats.resident`. While the difference exceeds a sixteenth of the budget, and 80 MiB, it sets `PR_SET_THP_DISABLE`,
  until a minute later. It also does so when it must purge: [page faults refill ranges too](k30-store-exceeds-small-budget.md).
- **Rejected.** Never using huge pages would bring back the [page faults](../storage/page-faults.md) of a growing store. `max_ptes_none` belongs to the machine's operator.
- **Test.** `test_huge_pages_do_not_refill_returned_memory` collapses the ranges itself. A store with a budget of 512 MiB grew by 227 MiB without the fix, and by 61 with it.
- **Cost.** Above that difference, new memory comes in small pages. The effect on speed was not measured. The stores of that run had only 24 to 42 MiB in huge pages, because purges split them.
- **Not covered.** Fronts have no budget, and no such thread.
