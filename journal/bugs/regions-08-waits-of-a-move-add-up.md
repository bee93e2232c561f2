# The waits of a write around a move added up to over 3 s

- **Found by** a model-run test of regions and moves in 0.4.0, and on a throttled store by seed 205 of the promise check.
- **Symptom.** One update was held for 3.06 to 3.28 s: for a schema's adoption at the source, the drain, the switch, and the same adoption at the target.
- **Cause.** Each wait had its own deadline. The wait for expired documents and that for a throttled store added to the pause in the same way.
- **Fix.** `moves/write_pause.rs` has one budget. No pause starts while any write to the database has waited for over 250 ms, whatever the cause. The front reports the
  time since the first delivery in `Statement::wait_ms`, and the target deducts it from the waits after which a request runs anyway.
- **Tests.** `test_write_pause_during_a_schema_change`, `deduct_the_wait_for_a_move_from_the_wait_for_an_adoption` and `start_no_pause_while_a_throttled_store_holds_a_write`.
- **Cost.** A move can start up to 3 s later. A request that has waited for 1.5 to 3 s for [a database that has just moved](outage-shortens-the-wait-for-an-adoption.md) waits less than 1 s for an adoption or a backlog of expired documents, and at least 100 ms.
- **Open.** A store that holds writes for over 3 s by itself does so in moving databases too, and the pause then adds to that. Seed 205 on saturated CPUs was not run again.
