# The slow tests before release 0.4.0

All runs used the selection of `scripts/test-slow`, but called pytest directly, with far more workers per core than the
script's one in four, on a machine whose other cores were busy. The `manual` tests did not run, except for five below.

| Build | Tests | Workers, cores | Result |
| --- | --- | --- | --- |
| `88564083` | The 975 converted parallel ones, in two parts | 6 or 7, 4 | 7 failed |
| `88564083` | 5 manual histories, with 15 s of load | 3, 4 | 1 failed after its load, because `mongod` is not installed |
| `5fe2c676` | All 985 parallel ones, in 20 minutes | 17, 12 | 965 passed, 9 expected failures, 2 unexpected passes of racy known issues, 9 failed |
| `81ec90cf` | 26 of quorum overrides, and the 6 failures with a load cause | 9, 12 | 1 failed again, and passed on 4 idle cores |
| `81ec90cf` | All 54 exclusive ones | Up to 3 at a time on separate cores: 8 each, but 4 for 10 tests | 1 failed, and passed after its fix |

The run on `5fe2c676` includes the emulated power losses, the upgrades and downgrades with the three earlier releases, and the
rolling upgrade to a build with one more cluster version. No failure showed a lost write or a wrong result.

## Failures

No limit was changed. A cause marked as load is inferred from the message and from the pass with less load.

| Test | Builds | Cause | Then |
| --- | --- | --- | --- |
| `test_move_back_after_catalog_loss[control]` | `88564083` | [The setup paused the target too early](../catalog/bugs.md) | Fixed |
| Four of `test_order_limits.py`, beside remote uploads | `88564083`; one of them on `5fe2c676` | Load: 1.8 to 3.9 s against a limit of 1.5 s | Passed |
| `test_ruby_retry_during_overload[trigger]` | `88564083` | Load: its Python clients did not overload the store | Passed |
| `test_schema_change_during_backup`, one or both sets | All three | Load: a serial backup of 10,000 databases exceeded 120 s | Passed in 80 s. In one comparison on two cores each, the backup took up to 80 s, and up to 50 s with `abacb91`. That difference is not traced. |
| `test_statements_across_front_pause` | `5fe2c676` | Load: the front, pinned to a busy core and paused repeatedly, lost its revocation proof and aborted the transaction | Passed |
| `test_failed_sync_of_log_directory[trigger]` | `5fe2c676` | Load: not every store reached the failing sync within 45 s | Passed |
| `test_retry_beside_pipelined_commits[trigger]` | `5fe2c676` | The writers had not committed after a fixed 3 s | The setup now waits for them |
| `test_reject_connections_over_limit[6]` | `5fe2c676` | 400 open connections against a bound of 399, which assumed that the bystander holds one. Its driver closes the pool if the front evicts its monitor, the probable cause. | The test holds a login itself, and passed 10 times |
| Both of `test_extended_runs.py` | `5fe2c676` | `tmp_path` is not on a tmpfs, so the power losses were unknown faults | Fixed; see [the promise check](promise-check.md) |
| `test_each_store_fails_during_move_wave` | `81ec90cf` | [A mistake of the conversion](one-framework.md#mistakes-of-the-script) | Fixed |

## Two failures on `21e2f42f`

- **`test_retry_beside_repair_jobs` took 2.35 s against 2.** The test timed the machine. Each attempt waits for one commit of each of the 20 writers, and a client that misses
  its slot of 15 ms starts another. At a load of 140 on 32 cores it took up to 5 s, with 7 attempts and 144 commits of the writers, and the control took 1.3 s for its minimum of two attempts. The test and its
  control now allow 15 attempts and 300 commits of the writers, which follow from the documented growth of the slot's timeout. That equals 2 s at 150 commits per second, and the busy machine did 30 to 116.
- **`test_moves_onto_paused_follower[long_pause]` passed.** The store was paused for 35 s instead of 62: its log has a SIGHUP, and it runs from that moment. The kernel sends SIGHUP and SIGCONT to a process
  group that has a stopped member and becomes orphaned, as when the shell exits that has started the suite in the background. That shell is the probable cause, and a separate script showed the mechanism. Without it, the promise
  failed in 10 of 10 runs at a load of up to 140. The test now reports an early end of the pause as a failed setup.

`test_unknown_homes.py` had not failed, but had only the 3 s between the detection of two silent regions and the expiry of the front's revocation proof. It now has five regions, so the proof stays valid.

## Release 0.5.0

The machine also ran the simulator, a CI run and promise checks, at a load average of 25 to 150 on 32 cores. No limit was changed.
The release's product code is that of 84aceeb2. It differs from eb669b95 in a cut-off front's errors for PyMongo, and in the reports of `restore --archive`.

| Run | Commit | Passed | Expected failures, and their passes | Failed |
| --- | --- | --- | --- | --- |
| The slow tests of recovery, sessions, the catalog, drivers and the archive | c1532ba3 | 473 | 30, 2 | 1 |
| All slow tests but the exclusive ones, with the upgrades from all four releases and the power losses | eb669b95 | 1,532 | 63, 2 | 29 |
| 28 of those 29 again | ea7f9284 | 27 | | 1 |
| The exclusive tests, three at a time | ea7f9284 | 60 | 1 | 2 |

| Test | Cause | Then |
| --- | --- | --- |
| 25 tests that use Node.js | `node_modules` was empty for 10 minutes | 24 passed |
| `test_node_transactions_beside_remote_uploads`, the other one | Probably load: 2.9 s against 1.5 s | Passed twice at a load of about 60, as on 2a496928 |
| `test_large_read_after_leader_crash[control]` | The aggregation did not run for 1 s, probably after a stall in the test's calibration | The setup now doubles the work until it does |
| `test_statements_across_front_pause` | As above: the pinned front lost its revocation proof | Failed 1 of 4 times more at a load of 110, where 2a496928 passed 6 of 6. Passed twice later. |
| `test_slow_clients_retain_bounded_memory[control-cursor]` | Probably load: its setup wrote too little | Passed |
| `test_changes_of_a_large_user_do_not_delay_revocations[trigger]` | Probably load: `updateUser` took 7.6 s | Passed twice |
| `test_expired_listings_do_not_exhaust_the_catalog[control]` | Probably load: `updateUser` took 6.4 s | Passed |
| `test_long_statement_beside_busy_processes[trigger]` | The starved statement reached the request timeout, which the test did not count as its expected failure | It does now |
| `test_each_store_fails_during_move_wave_with_slow_store` | The slow store needed 20 to 52 s to become ready after each of its faults, so the faults outlasted the wave. **The cause is unknown.** It had passed on 2a496928. | |
