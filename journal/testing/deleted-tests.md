# Review of the tests deleted since `abacb91`

A model that had written none of the deletions compared the names of all Rust, Python and JavaScript tests in `abacb91` and
`88564083`. 236 had vanished, not counting their controls. It traced them to their commits, and compared each group with the
tests that replaced it. It read the bodies of about 20 whose successor was not evident from the names. It did not review edits
inside tests that kept their names.

| Tests | Subject | Result |
| --- | --- | --- |
| About 125 | The comparison of a mapper's rerun with its aborted attempt, the arrival order of statements, and partly executed bulk commands | Deleted with their mechanisms. The promises that remain are in `test_rerun_guard.py`, `reruns.test.js`, `test_concurrent_statements.py` and `test_delayed_commands.py`. |
| 62 | Collation origins, suspended TTLs, expiry holds, and `mongorestore` under a schema | Deleted with their mechanisms. `test_dumps.py` and `declared_collations.rs` check the rejection and the upgrade of stored suspensions. |
| 21 | The inferred first start, store reports and the flag `--lost-nodes` | Replaced by tests of `init` and `override-quorum`. The test of a sole voter's disk copy was an expected failure, and now must pass. |
| 21 | Records of the session registry, their refreshes and copies | Replaced by tests of claims and leases, which include the delay of a rejected first statement and the replay of equal writes. |
| 3 | The allocator's size classes, and the pool of idle-class threads | Deleted with their mechanisms. |
| 2 | A front's limiter beside a slow tenant, and reads beside recovering followers | Replaced. The second is stricter: the read now waits until a follower has recovered. |
| 2 | `move_window` | One lost coverage, see below. |

`hold_parts_while_the_budget_is_exhausted` replaces `refuse_parts_while_the_move_window_is_full`, but sets the budget by hand.
`limit_the_unacknowledged_move_parts_of_all_groups` had checked how the bound follows from the disk margin. Its successors check
only which voters count, so the bound was left to a slow test that is an expected failure.
`limit_the_unacknowledged_bulk_data_by_the_disk_margin` now checks it.
