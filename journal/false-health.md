# Health checks that missed failures
A model-run test of operations found it. `status --check` exited 0 with a dead catalog node, and with two full disks. `/ready` was
200 on a store that was being decommissioned and whose shards had no leader.

**Cause.** No reply described the catalog's replicas, the check ignored what a store waits for, and readiness covered only the
replicas that were to stay.

**Fix.** The catalog's leader describes its group. The check also counts waiting stores and missing replicas. Readiness covers every
voting replica, a full disk and a stalled log. It must skip shards that placement has abandoned, as a simulator seed showed.

**Cost.** A region with fewer than three stores is never healthy.

**Test.** `tests/test_health_reports.py`.
