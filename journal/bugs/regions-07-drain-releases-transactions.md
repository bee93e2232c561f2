# A move released the held transactions, and then aborted them without a wait

- **Found by** a model-run test of regions and moves in 0.4.0.
- **Symptom.** Beside one slow transaction and 3 MB/s of inserts, every move aborted six mapper transactions 0.1 s after their write.
- **Cause.** The drain released new transactions at its deadline, but the attempt froze writes only once its round of changes was confirmed, a round trip later.
- **Fix.** New transactions wait until the attempt ends the drain. At the deadline it sends the seal behind the unconfirmed parts, and the freeze's timeout counts from that deadline.
  If too much remains, as after a large commit, it releases the transactions, and later drains again for the whole second. No check of the link runs during a drain.
- **Not chosen.** Holding the transactions until the round is confirmed has no bound on a slow link.
- **Tests.** `test_short_mapper_transactions_beside_a_slow_one`, `freeze_at_the_end_of_the_drain_behind_an_unconfirmed_round` and `drain_again_after_a_round_that_outlasts_the_drain`.
- **Cost.** A move can drain [twice](move-fails-beside-bursts-of-writes.md), with at least 1 s between.
