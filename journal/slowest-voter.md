# A kill during a move wave stalled a shard
A model-run test under load found it. With one store limited to 20 MB/s, the death of another stalled a shard for 24 s.

**Cause.** Moves were paced by the faster majority, so the slow follower's lag had no bound. It then caught up from the shared log.

**Fix.** Moves wait while the slowest reachable voter lags by over 1 MiB. Every replica keeps the entries that another lacks in memory,
so a new leader has them too. In two runs, the longest stall was 0.9 s and the longest write pause 2.0 s.

A model-run test of the fix showed that syncs of 500 ms on one store then made moves fail. A voter with long syncs may now lag by 8 MiB,
and one that has not caught up within 4 s delays nothing. A store also declines leadership while its log writes are slow.

**Cost.** Moves run at the slowest replica's rate. Up to 64 MiB per worker, at most a sixteenth of the memory budget unless it has many groups.

**Test.** `pause_background_copies_while_the_slowest_voter_lags`.
