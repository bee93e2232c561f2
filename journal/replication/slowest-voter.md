# A failure during a move wave stalled a shard
A model-run test under load found it. With one store limited to 20 MB/s, the death of another stalled a shard for 24 s.

**Cause.** Moves were paced by the faster majority, so the slow follower's lag had no bound. It then caught up from the shared log.

**Fix.** Moves wait while a reachable voter lags by over 1 MiB, or catches up in any shard of the worker. Every replica keeps the entries
that another lacks in memory, so a new leader has them too. A voter with syncs of over 75 ms may lag by 8 MiB, and delays nothing
after 4 s, because moves [failed](../moves/bugs.md#moves-failed-beside-a-very-slow-disk) otherwise.

**Failed attempts.** The first fix gave up on every voter after 4 s, and the resumed moves then kept it from catching up. Without that
rule, each new leader still counted the lag only from its own election. With either version, in
the model-run matrix below, writes paused for as long as a fault lasted.

**Cost.** Moves run at the slowest replica's rate, and fail with 133 if it stays behind for 20 s. Up to 64 MiB per worker, at most a
sixteenth of the memory budget unless it has many groups.

**Tests.** `stress_known.each_store_fails_during_move_wave` and its `_with_slow_store` kill, pause and cut off each of six stores.
`disk_health_tests.rs` has a test for each rule.

**Unexplained.** One run of the slow variant on overloaded cores ended with a setup error: 60 s after a restart, some store was not ready.
Its logs were not kept, and 42 further restarts did not repeat it. The case now reports exited stores and their output.
