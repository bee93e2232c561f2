# A backward clock step reversed two statements

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** A read missed its transaction's earlier insert if the wall clock stepped back between them.
- **Cause.** The kernel's receive timestamps come from the wall clock, and it offers no monotonic ones.
- **Fix.** The runtime detects a backward step from the offset to the monotonic clock, and adds it to later timestamps.
  A timestamp that may be from either side of the step, or that precedes the socket's previous poll by over 500 ms, is
  unknown. A request with an unknown time aborts its transaction with 251 if another one of its session is waiting, or a
  message of its user is unread.
- **Test.** `never_invert_two_timestamps_across_a_backward_step`, `abort_only_concurrent_statements_after_a_backward_clock_step`,
  `arrival_order.order_across_clock_step`. That case demanded a commit, which needs an order that the front cannot know. It
  now also accepts that the insert, the read and the commit all fail with a retryable 251. It shifts only the timestamps, so
  only the unit test covers the detection from the offset.
- **Cost.** Those retries, and three clock readings and a lock per read, except with Rust and synchronous PyMongo.
- **Not covered.** A step below 20 µs, and two opposite steps between a request's arrival and its read.
