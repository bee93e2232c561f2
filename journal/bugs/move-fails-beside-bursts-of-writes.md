# A move on a slow link failed beside bursts of writes and an open transaction

- **Found by** a model-run test of the [freeze at the end of the drain](regions-07-drain-releases-transactions.md), which had caused it.
- **Symptom.** With 8 MB every 3 s on a link of 4 MB/s, three attempts timed out in the freeze, and the move failed with 117. Before that change it took 5 s.
- **Cause.** A drain starts when the link falls idle, so the next burst fell into it in every attempt. The seal then waited behind that burst.
- **Fix.** Once a drain was abandoned or an attempt has lagged, a drain also holds the writes outside transactions. They wait within the same 2 s as new transactions.
- **Not chosen.** Holding them in every drain adds 1 s to them in each move beside a slow transaction. Freezing without a second drain aborts transactions that have had no wait.
- **Tests.** `test_move_beside_bursts_and_an_open_transaction` and `drain_again_after_a_round_that_outlasts_the_drain`.
- **Cost.** The first attempt still fails, so the database is copied twice.
- **Open.** A transaction that is open at the start of each drain, and commits such a burst within it, can still fail the attempts. No test has this case.
