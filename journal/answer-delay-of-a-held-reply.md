# Refuted: an early `Answered` loses one of two equal writes

- **Suspected by** a model-run test of equal writes.
- **Finding.** The 500 ms until `Answered` do start at the store's reply, also if the front then holds its own. That narrows the
  [open window](equal-writes-on-a-stopping-or-paused-front.md), because `Answered` can only make another attempt fail with 6.
- **Test.** `test_equal_write_is_refused_after_a_crash_that_follows_a_held_reply`.
- **Failed attempt.** With a timer that started after the hold, that test got both writes acknowledged.
- **Cost,** by reading. If a front fails after it has held a reply for 500 ms, a further retry reports an unknown outcome.
