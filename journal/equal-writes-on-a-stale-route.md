# Equal writes through two regions were missed on a stale route

- **Found by** a model-run test of concurrent writes.
- **Symptom.** Long after a move, two equal writes of a session through two regions both succeeded, and one was stored.
- **Cause.** A write was registered at the home of its cached route, and not again after the redirect.
- **Fix.** Before each delivery, a front registers the write at the home to which it goes, if that has changed.
- **Cost.** One more registration for a redirected write of an asynchronous driver, in parallel with the write.
- **Test.** `test_redirected_write_is_registered_at_the_new_home`, `async_writes.equal_writes_with_stale_route`.
- **Not covered.** A move between the two writes, if the second goes directly to the new home: records do not move with
  a database (`test_write_at_the_new_home_finds_an_equal_write_from_before_the_move`, an expected failure). A store could
  mark a replayed reply, but the new home cannot tell how the first attempt ended, and would refuse real retries across moves.
