# A rolling restart at 70% of the peak rate timed out transactions

- **Found by** `scripts/benchmark_scenarios.py`: 1,534 transactions waited over 1 s for a connection, in one of two runs.
- **Cause, inferred.** A restarted store was ready while it led nothing. The next store then stopped, its warm-ups competed with those of the returning leaders, and
  the third store led over half of the region meanwhile. The idle store also paused its warm-up for half of the time.
- **Fix.** Under load, `/ready` waits until the store leads its shards. A worker without leaders loads working sets without pauses.
- **Test.** `test_store_under_load_is_ready_only_with_its_leaders`. The rate itself is [a benchmark](../replication/failover-latency.md#the-rolling-restart).
- **Cost.** Under load a store is ready 2 to 15 s later. The load is judged by the log, so one that only reads does not count.
