# A write waited 30 s for its database's former home

- **Found by** a model-run test of concurrent writes.
- **Symptom.** After a move, with two stores of the former home down, an asynchronous driver's write on a stale route was
  applied at once and acknowledged after `request_timeout_ms`.
- **Cause.** The check for equal writes through two regions kept waiting for the registry of the cached route after the redirect.
- **Fix.** The check follows the redirect. The reply waits at most 250 ms for a former home, whose answer still counts: an
  equal write may have run there before the move.
- **Cost.** If the former home is silent, that equal write is missed.
- **Test.** `async_writes.write_during_outage_of_former_home`, `test_redirected_write_finds_an_equal_write_at_the_former_home`.
