# A restore timed out over a slow link

**Found.** A model-run test of the operator's procedures, at 3 Mbit/s.

**Cause.** The restore kept 32 MiB of inserts in flight. New connections waited behind them for longer than their timeout of 10 s.

**Fix.** The window starts at 1 MiB, and shrinks when replies are more than 1.5 s late.

**Tests.** `test_restore_sends_more_only_after_timely_replies`, and the fault case `procedures.restore_over_slow_link`.

**Cost.** A restore reaches its full speed after five round trips.
