# A store that restarted with an earlier clock got the confirmed time up to 2 s late

- **Found by** one failure of `test_confirmed_time_outlasts_restarts[-5]`, with error 96. The cause was read in the code, and the failure was not repeated on real processes.
- **Cause.** A peer relays the confirmed time if its estimate of the other clock disagrees with its own. The estimate is the highest reading of the last 1 to 2 s, unless the clock steps
  back by over 10 s. So after a quick restart with a clock 5 s behind, the two seemed to agree. If that peer restarted too in that time, no replica had the confirmed time.
- **Fix.** The latest reading decides whether to relay.
- **Test.** `relay_the_time_at_the_first_message_after_a_restart_with_an_earlier_clock`.
- **Cost.** Messages that are delayed by over 100 ms now cause a relay, at most ten per second and group, and one per vote.
