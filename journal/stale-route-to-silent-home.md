# A stale route outlasted the failure of the old home

- **Found by** model-run tests of regions and of request histories.
- **Symptom.** A moved database failed with 133 after 30 s, indefinitely, while its old shard had no leader.
- **Cause.** Only a redirect or an unreachable region refreshed a route.
- **Fix.** A front asks its directory about slow and timed-out requests, and leaves a home that the database has left.
- **Test.** `crates/front/tests/front/outdated_requests.rs`.
- **Cost.** A batched lookup every 250 ms for each database with a slow request.
