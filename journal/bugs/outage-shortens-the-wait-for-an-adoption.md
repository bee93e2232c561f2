# An outage without a move shortened the wait for a schema's adoption

- **Found by** a model-run test of the [one deadline of a write pause](regions-08-waits-of-a-move-add-up.md), which had caused it.
- **Symptom.** After about 2 s without a leader, a violating insert was accepted, although the adoption needed only 0.6 s. The wait for expired documents had the same code.
- **Cause.** The leader deducted `Statement::wait_ms` from both waits, and that also counts the wait for a leader.
- **Fix.** It deducts only if the database has arrived within 3 s, by the row that a move's target stores for the feed. That row outlasts a summary and a failover, which a time in memory would not.
- **Tests.** `test_outage_does_not_shorten_the_wait_for_an_adoption` and `deduct_the_wait_for_a_move_from_the_wait_for_an_adoption`.
- **Cost.** One read for a request whose wait would be shortened. Before `upgrade finalize` there is no such row, so the target waits for the whole second, as 0.4.0 does.
