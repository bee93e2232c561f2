# The simulator read the final state while a write was still in flight

Seed 10433 with `--archive` on 3612179a, 1 of 600, failed: the restore to `latestRestoreTime` had one append more than the final state.

The trace showed that the product was right. The network had duplicated a write at 16.84 s with a delay of 8.39 s. The final read ran at
23.95 s, and the duplicate arrived at 25.23 s. The seed's retention of outcomes was 1.5 s, so the write was applied again, which the checks
allow, and the restore to 26.19 s contained it.

The final checks now start once every duplicated or reordered message has arrived. That removes no check, and adds one: a late duplicate that
is wrongly applied now always shows in the final state.
