# One test runner, and a parallel CI

## Problem

`.ci/run` took 20 to 27 minutes on 32 cores. It ran the installation, the server's build, the linters, the Rust tests and
pytest in sequence, and pytest had at most 6 workers because all clusters shared one disk. The 1,339 fault cases were
programs whose output pytest parsed, selected by one table that every fix had to edit.

## Measurements

On 6 cores, with 10 workers and all clusters on tmpfs:

| Part | Wall time | CPU time |
| --- | --- | --- |
| 1,040 parallel pytest tests, summed | 4,810 s | 1,970 s |
| The longest of them | About 75 s | |
| Rust tests, already built | 70 s | 200 s, of which the simulator has 137 s |

So a worker uses 0.4 cores and mostly waits for timeouts. No test failed in that run, although it had 1.7 workers per
core and the cores were about 90% busy.

## Decisions

- **tmpfs, and two workers per three cores.** That is 20 workers on 32 cores, for an estimated 240 s. The tests of
  corrupt disks, durability and erasure, the demo and the promise check stay on the disk, which keeps `O_DIRECT` and
  `fsync` of a real file system covered.
- **Ports.** A fault case needs 1,000 consecutive ports. There were 12 such ranges, and the first 12 ordinary clusters
  each blocked a different one. There are now 22, and ordinary clusters fill one range before they enter the next.
- **Builds and linters overlap each other, but no test.** Starting pytest as soon as the server is built would save
  perhaps half a minute, with compilers on every core during the first elections. Clippy has its own target directory,
  because Cargo locks `target/debug`.
- **The Rust tests overlap pytest on a quarter of the cores.** The first idea was `nice`. Reading `cpu_load.rs` ruled
  it out: a store counts niced time as spare and then uses threads of the idle class for queries, which a niced
  simulator on every core would starve.
- **Long tests start first.** `--dist load` on a sorted list would put the two longest tests on one worker, and start
  each module's shared cluster on many workers. So the long tests are dealt to the heads of the `worksteal` queues.
- **A fault case keeps its own process.** Cases fork, and change signal handlers, limits and the environment. The
  verdict travels in a file that exists only if the case and its cleanup returned, so an error is never an expected
  failure.

Not done: starting one region where a test now starts three. It would save CPU time, which is not the limit, and it
would change the tests' workloads.

## Two failures at a load average of 270

A CI run of 746fbd08 on 32 cores failed two tests. They then passed 9 of 9 and 24 of 24 times at a load of 60. The runs
below compare a build of that day with 2a496928, on four cores with up to 48 busy loops.

**`test_write_pause_is_bounded_when_a_leader_fails[isolate-catalog]`: a write took 4.2 s.** Not reproduced, so the cause is
inferred: a pause of the pytest worker.

| Check | Result |
| --- | --- |
| The first guess, that a write waits for K68's extension of its deadline | The deadline is up to 9.5 s after the front's last proof, and the catalog had a new leader within about 2 s. The extension does not involve the catalog. |
| 18 runs of each binary, 4 to 12 at a time | All passed. The slowest write took 1.96 s, and 1.92 s on 2a496928. Of each run's slowest three or four, those that began within 3 s after the isolation took at most 0.77 s. |
| The CI run's logs | No store had an election. Only 2 of the fronts' last 46 slow requests were the timed write, against about a third in passing runs. So most timed threads had probably failed, in all regions. |
| A full garbage collection in a process that has collected all tests (140,000 objects) | It stops all threads for 0.11 to 0.17 s of CPU time, which was 1.1 to 1.7 s beside 32 busy loops. A worker that has run other tests was not measured. |
| The same with one test file (43,000 objects) | 0.04 s of CPU time |

The test measures latency from Python and lacked the marker `own_process`, which it now has. Its limit is unchanged. The
assertion names the database and the time, so that a next failure can be matched with the logs. The other users of
`run_counter_writers` still run in the worker.

**`test_other_driver_is_not_rejected_after_its_own_commands_on_other_connections`: one outcome was 133.** The first guess, an
election, was wrong. The test's loop got 4 rejections in 107 rounds, and 4 in 106 on 2a496928, without an election. Each
directly followed the login on the client's first connection to the second front. That front's handshake had a
`$clusterTime` of the next second with an older catalog position, and a driver keeps only the highest time. Load
widens that window.

The test now connects to both fronts first, and alternates between them, which it left to chance before. It passed 300 of
300 times, and failed 10 of 10 times with a driver that sends no `$clusterTime`. The rejection is safe but needless, and
stays open as `test_other_driver_is_not_rejected_after_a_reply_of_a_front_that_lacks_its_command`. A fix would return the
request's position in every reply, and omit `$clusterTime` from the handshake, whose request has none. It was not tried.
