# Concurrent moves over a slow link never finished

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** At 10 Mbit/s between the regions, 11 or 12 of 12 concurrent moves of 4 MB failed with 133. One at a time they succeeded.
- **Cause:** Each worker kept 6 MiB in flight at any rate, so parts passed their timeout of 20 s in queues, behind their own resends.
- **Fix:** That window starts at one part, doubles with each round trip, and shrinks while parts wait for over 1.5 s. Parts also stay in the
  [connection's queue](replies-over-a-slow-link.md), which drops their resends.
- **Cost:** A target shard that accepts no data slows down the worker's other moves to its region. A worker's first move to a region
  takes up to four more round trips.
- **Failed attempt:** A start at 3 MiB still timed out with 4 threads per store, as a model-run test of the fix showed.
- **Tests:** `procedures.concurrent_moves_over_slow_link`, `outage_pacing.concurrent_moves_from_many_workers`.
