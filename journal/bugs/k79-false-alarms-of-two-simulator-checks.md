# Two simulator checks failed seeds that had kept every promise

Both were found by long runs of the simulator.

## Seed 17396: a missed wake-up that was none

- **Cause.** The check ran a task that had waited for 1 s again, and failed if it finished. A run can finish before it reaches its
  wait: here `wait_for_expiry` answered a write that still waited behind a large commit. Two exceptions covered earlier cases of that kind.
- **Fix.** A wait names its `WaitCause`, and the check fails if the repeated run finds that same cause absent. That is also stricter: a
  task that passes its wait and blocks at another one now counts. Both exceptions are deleted.
- **Test.** The planted bug `NoWakeUp`, which fails 26 of 60 seeds. Seed 17396 itself replays only on 81ec90cf, and was not run again.
- **Remaining.** The waits outside the path of writes and commits, and those for a transaction's priority, have no name. They keep the
  former rule, which can raise a false alarm. A run that ends before it reaches its named wait proves nothing, so it can hide a missed wake-up.
- **Cost.** One comparison at each named wait.

## Archive seed 32548: data after a drop that had not happened

- **Cause.** The catalog had lost its disks, and with them a create that only one unreachable region held. `dropDatabase` failed with 26,
  which the checker took for the effect of an earlier copy of the command, so it demanded the erasure. A second later the catalog merged that
  region, and listed the database as `NAME*ID`, as [documented](../../docs/internals/catalog.md#after-the-catalog-has-lost-commits).
- **Fix.** Error 26 demands no erasure if the catalog may have lost the database's creation. A successful drop still does.
- **Test.** None. The cause is from the seed's debug log, and the seed replays only on its commit.
