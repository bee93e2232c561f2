# A rolling restart at 70% of the peak rate timed out transactions

- **Found by** `scripts/benchmark_scenarios.py`: 1,534 transactions waited over 1 s for a connection, in one of two runs.
- **Cause, inferred.** A restarted store was ready while it led nothing. The next store then stopped, its warm-ups competed with those of the returning leaders, and
  the third store led over half of the region meanwhile. The idle store also paused its warm-up for half of the time.
- **Fix.** Under load, `/ready` waits until the store leads its shards. A worker without leaders loads working sets without pauses.
- **Test.** `test_store_under_load_is_ready_only_with_its_leaders`. The rate itself is [a benchmark](../replication/failover-latency.md#the-rolling-restart).
- **Cost.** Under load a store is ready 2 to 15 s later. The load is judged by the log, so one that only reads does not count.
- **Runs on 3 busy cores** showed nothing. At 537/s no transaction failed. At 4,200/s both the old and the new code failed thousands, in two runs each, also long after the last restart.
- **Runs on 9 idle cores** (0dd21e38, plain release, 40,000 databases of 64 KB): no transaction failed in three. The peaks within 25 ms were estimated at 18,614, 19,683 and 13,144/s,
  and the worst seconds had a p99 of 41, 62 and 92 ms. The third estimate is too low: one slow step of 3 s misled the search, so that run had only 9,200/s.
  The old code was not run as a control, and it had failed only one run of two, so these runs do not show that the fix is the cause.
