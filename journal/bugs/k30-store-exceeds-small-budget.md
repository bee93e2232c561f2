# A store exceeded 1.25 times a small budget

- **Found by** `scripts/benchmark_isolation.py` with a budget of 512 MiB, which reached 606 to 732 MiB. The limit is 640.
- **Causes.**
  1. The total of transactions exempts the largest, whose only bound was `max_worker_transaction_bytes`, 1 GiB at any budget. The same key bounds a statement that is alone in its class.
  2. After a purge, page faults refilled whole huge pages. The resident size was often 130 to 180 MiB above what jemalloc knew of, against 20 to 50 without huge pages.
  3. The headroom was a share of the budget, but one statement allocates about 128 MiB at any budget, within one check of 50 ms.
- **Fix.** That key defaults to half of the budget, from 192 MiB to 1 GiB. A store that must purge [uses small pages](huge-pages-refill-purged-memory.md) for a minute, and near its budget
  checks its size every 10 ms. The caches leave 128 MiB of the budget free, at most a quarter, and the purge starts correspondingly earlier.

| Six expensive tenants, 100 to 180 s, a busy machine | Largest store in each run, MiB |
| --- | --- |
| The key, and the first bound on huge pages | 735, 709, 735 |
| The same, with huge pages never used | 678 |
| Small pages after a purge, and checks every 10 ms | 677 |
| The same, with the headroom | 612 |

- **Wrong guess.** The first cause seemed to explain it. With it fixed, the peaks had only 410 to 480 MiB of allocations.
- **Test.** `test_one_large_transaction_stays_within_a_small_budget`. Before the fix its store reached 1,162 MiB. A transaction at the new limit takes it to 350 to 380 MiB. Only the benchmark shows the other two causes.
- **Cost.** Below a budget of 2 GiB, a transaction or a deletion that needs more than that share gets error 257, unless the key is set. At 512 MiB that is about 1.4 million index entries.
  Budgets from 143 MiB to 1.25 GiB have smaller caches when the process is full: 77 MiB less at 512. Speed was not measured.
- **What remains.** The shares of the budget add up to more than all of it, and nothing refuses a request by the measured size. Twelve transactions and statements at the limit, beside a bulk load, reached 630 MiB with only the first fix.
