# Backward steps of the wall clock

- **Found by:** A model-run test of power losses and clocks.
- **Symptom:** Requests that waited for expired documents hung until the clock had caught up. A step also postponed the
  purge of deleted documents by its size.
- **Cause:** A request waited for a step at or after its arrival on the wall clock, and each earlier step restarted its
  limit. Ages were absolute differences of wall clock times.
- **Fix:** A request has a monotonic deadline, and its arrival time follows the clock back. The engine and the sweep use
  a wall clock that advances at least as fast as the monotonic one. A stored time in the future counts as due.
- **Tests:** `answer_a_waiting_request_after_the_wall_clock_steps_back` in the transaction crate, and
  `backward_clock_step_does_not_postpone_the_purge` in the storage crate.
- **Cost:** An extra pass after a restart with a clock that is behind. A step that is smaller than a stored time's age,
  followed by a restart, leaves no trace, and postpones that work by its size.
