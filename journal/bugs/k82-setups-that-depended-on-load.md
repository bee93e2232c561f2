# Two slow tests missed their preconditions on a busy machine

Both were found by runs of the slow tests. No assertion has changed.

**`test_ruby_retry_during_overload[trigger]`** got no refusal in 3 of 6 runs beside six busy loops on two cores. An earlier note blamed the speed
of its Python clients, but pipelined requests alone still failed 4 of 8. Admission counts waits for a CPU only up to 2.5 ms, so a starved node
need not reach the default target of 8 ms. With a target of 1 ms as well, 8 of 8 runs passed.

**`test_failed_sync_of_log_directory[trigger]`** needs each store to remove a full log segment. Only the two running stores are sure to exceed
their spares while the third is paused, and they had 45 s for its catch-up. The setup now waits up to 180 s for those two, and pauses another store if
one is left. The failure was not reproduced, so this cause is inferred.

## Other loosened tests and unexplained runs

| Item | Result |
| --- | --- |
| A resumed stream of a dropped database may end either way | The manual allows both while a front has the former route. The test now also requires 286 once it has the new one. |
| `StoreOutage` repeats 133, and the full follower's test 14031 | Kept. Each is documented, and accepted only in the period of its cause. |
| A serial backup took 80 s against 50 s with abacb91 | No regression. For 1,500 databases, abacb91, 0.4.0 and this version each send 13,506 requests. The nodes' CPU time for a first backup was 4.1 and 4.4 s, 3.8 and 3.9 s, and 3.2 and 3.7 s. The wall time of abacb91 itself was 5.4 and 12.4 s, at a load of 160 on 32 cores. |
| Full-disk tests skip without user namespaces | Unchanged. |
| The four single events of slow starts, timeouts and a move's rollback | Not examined. The logs of the first two were not kept. |
