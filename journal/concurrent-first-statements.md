# A first statement got another statement's reply

- **Found by** model-run tests of transactions and of the drivers, and a model-run check of request histories.
- **Symptom.** The Node.js driver marks every statement as the first until one has returned. If `Promise.all` reached
  two fronts, one statement never ran and the commit succeeded. On one front the transaction often failed with 117.
- **Cause.** A store took any second `Begin` for a resend. A front accepted a second `startTransaction` only while the
  first was in flight, and 462 made the driver resend one statement to another front.
- **Fix.** A store compares the statement's id, and after a mismatch keeps the transaction open but uncommittable. A
  front treats any further `startTransaction` as a later statement. A shed first statement aborts its transaction and
  lacks `RetryableError`, unless the driver cannot send two requests at once.
- **Test.** `tests/test_session_identity.py`, `sessions.rs` in `crates/front/tests/front`, and
  `abort_a_transaction_with_two_first_statements`.
- **Cost.** Under overload `withTransaction` reruns the callback, with its own, shorter backoff.
