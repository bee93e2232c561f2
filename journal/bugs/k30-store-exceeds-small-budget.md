# One large transaction took a store beyond a small budget

- **Found by** `scripts/benchmark_isolation.py` with a budget of 512 MiB, which reached 606 to 732 MiB.
- **Cause.** At one peak the gauges showed 385 MiB of transactions and 145 MiB of statements, with the caches at their minimum. The total of
  transactions exempts the largest, whose only bound was `max_worker_transaction_bytes`, 1 GiB at any budget. The same key bounds a statement that is alone in its class.
- **Fix.** Its default is half of the budget, from 192 MiB to 1 GiB. A small store then has the proportions of the default one.
- **Test.** `test_one_large_transaction_stays_within_a_small_budget`. Before the fix its store reached 1,162 MiB. A transaction at the new limit takes it to 350 to 380 MiB.
- **Cost.** Below a budget of 2 GiB, a transaction or a deletion that needs more than that share gets error 257, unless the key is set. At 512 MiB that is about 1.4 million index entries.
