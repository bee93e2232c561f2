# A move on a slow link failed beside bursts of writes and an open transaction

- **Found by** a model-run test of the [freeze at the end of the drain](regions-07-drain-releases-transactions.md), which had caused it.
- **Symptom.** With 8 MB every 3 s on a link of 4 MB/s, three attempts timed out in the freeze, and the move failed with 117. Before that change it took 5 s.
- **Cause.** A drain starts when the link falls idle, so the next burst fell into it in every attempt. The seal then waited behind that burst.
- **Fix.** After a failed drain, the second also holds the writes outside transactions, within the same 2 s. That alone still failed if each burst was a transaction that was open
  at the start of the drain. Its commit cannot be both awaited and copied within the pause, so after two failed drains writes freeze without one.
- **Not chosen.** Holding all writes in every drain adds 1 s to them in each move beside a slow transaction.
- **Tests.** `test_move_beside_bursts_and_an_open_transaction`, `drain_again_after_a_round_that_outlasts_the_drain` and `freeze_without_a_drain_after_two_drains_whose_freeze_has_timed_out`.
- **Cost.** The database is copied two or three times. The last freeze aborts transactions without a wait, as 0.4.0 does after one drain.
