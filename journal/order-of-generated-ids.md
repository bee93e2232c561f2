# The generated `_id`s of consecutive upserts were out of order

- **Found by** a model-run test of the drivers.
- **Symptom.** A sort by `_id` had 245 to 733 inversions in 2,000 upserts of one client. MongoDB 7.0.34 had none.
- **Cause.** Below the milliseconds, each statement started its counter at a random value.
- **Fix.** A store thread numbers its statements within each millisecond, and 12 bits of the id hold that number. It is part of the
  statement's context, so a repeated execution generates the same ids.
- **Test.** `crates/transaction/tests/leader/isolation.rs`, `query_results.order_of_generated_ids`.
- **Cost.** An id has 41 random bits, where it had 53.
- **Not covered.** As in MongoDB, the order follows the wall clock, which can step back or differ on the next leader.
