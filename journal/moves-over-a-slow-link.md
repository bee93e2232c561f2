# Concurrent moves over a slow link never finished

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** At 10 Mbit/s between the regions, 11 or 12 of 12 concurrent moves of 4 MB failed with 133. One at a time they succeeded.
- **Cause:** Each worker kept 6 MiB in flight at any rate, so parts passed their timeout of 20 s in queues, behind their own resends.
- **Fix:** That window starts at 3 MiB, and shrinks while parts wait for over 1.5 s. Parts also stay in the
  [connection's queue](replies-over-a-slow-link.md), which drops their resends.
- **Cost:** A target shard that accepts no data slows down the worker's other moves to its region. Below about 1.3 Mbit/s per
  source thread, the first parts can still time out.
- **Test:** `procedures.concurrent_moves_over_slow_link`.
