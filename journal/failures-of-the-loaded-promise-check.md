# The promise check fails some runs at 70% of saturation

**Found by** model-run promise checks of f08dda6 with `--duration-s 360 --load-percent 70 --max-slowdown 1`, each on five cores,
four at a time. Both bugs are open. No fix was attempted, and neither has a smaller test. No run lost a write or answered wrongly.

| Seed; replicas | Violation | Cause |
| --- | --- | --- |
| 32; 3 and 5 | One write in a region without a fault took 1.01 s. The limit is 1 s. | In both runs it began during an `applySchema`, 2 s after the start of the faults, and its database's other requests waited too. That matches the wait of 1 s for an adoption. Why the adoption took so long is unknown; its job may have starved in the idle scheduling class. |
| 33; 3 | A first statement on a moving database got 133 after 0.24 s. A store of its home and a catalog node had been killed about 0.6 s earlier. | By reading only: `stale_routes.rs` expires a call when it learns of a newer route. `handle_missing_response` then looks the route up again, and fails the request unless that lookup returns a newer one too. The message wrongly names `request_timeout_ms`. |
