# A drop did not erase the copy of a lost move

**Found.** A seed of the simulator, in a model's review of its allowances.

**Cause.** The catalog and the source had both lost the move, so nothing redirected the drop. The scan then found the
target's copy without a route, and left it.

**Fix.** While it scans, the catalog records each drop, and repeats it at any shard that still serves that database. A missing
route alone deletes nothing. Reading this code showed two more errors, both fixed:

- The scan did not look for a database under `NAME*ID`, so it never recorded a lost move of one.
- The merge of a lost restore deletes the staged name before it adds the final one. An overridden shard that asked in
  between was told that the restored database had been dropped. That answer now waits for the merge.

**Tests.** In `crates/catalog/tests/simulation/lost_change_tests.rs`: `a_drop_reaches_a_move_that_only_its_target_knows`,
`a_lost_move_of_a_recovered_database_is_found` and `a_restored_database_is_not_reported_as_dropped_while_its_lost_switch_is_merged`.

**Cost.** One permanent row of 24 bytes for each drop during a scan.
