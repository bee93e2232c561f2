# A store exceeds 1.25 times a small budget (open)

- **Found by** `scripts/benchmark_isolation.py` with a budget of 512 MiB, which reached 606 to 666 MiB.
- **Now.** The limits on snapshots and scans do not close it. Two runs of 120 s and 80 s on 3 shared cores peaked at 732 and 673 MiB.
- **Cause.** In the second run, the gauges at the peak showed 385 MiB of transactions and 145 MiB of statements, with the caches at their minimum. The total of
  transactions exempts the largest, whose only bound is `max_worker_transaction_bytes`, 1 GiB at any budget. A statement that is alone in its class may also exceed its pool.
  Samples of 600 to 620 MiB had gauges of as little as 320 MiB. The rest is probably free pages, which the allocator returns only above 9/8 of the budget.
- **Not tried.** Capping `max_worker_transaction_bytes` at half of the budget would give a small store the proportions of the default one. It would refuse transactions
  that succeed today, such as large deletions, and by the sum of the other shares would not suffice alone.
- **Test.** `test_one_large_transaction_stays_within_a_small_budget`, an expected failure.
