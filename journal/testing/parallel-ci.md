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
