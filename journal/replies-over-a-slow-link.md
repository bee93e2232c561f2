# Large replies made a healthy region count as unreachable

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** A backup through a front of another region, at 10 Mbit/s, failed with 133.
- **Cause:** The answers that show a region to be reachable waited behind a window of 8 MiB of reply segments.
- **Fix:** That window starts at 64 KiB, doubles with each round trip, and shrinks while segments wait for over 250 ms.
- **Cost:** The first large messages of a connection take up to seven more round trips. Above a round trip of 850 ms, the window
  stays at 64 KiB.
- **Failed attempt:** The base round trip never grew, so a longer route kept the smallest window. A model-run test of the fix found
  that: `outage_pacing.reads_after_round_trip_increase`.
- **Tests:** `procedures.backup_of_region_behind_slow_link`, `bound_the_delay_of_a_slow_link_and_fill_a_fast_one`.
