# A kill during a move wave stalled a shard
A model-run test under load found it. With one store limited to 20 MB/s, the death of another stalled a shard for 24 s.

**Cause.** Moves were paced by the faster majority, so the slow follower's lag had no bound. It then caught up from the shared log.

**Fix.** Moves wait while the slowest reachable voter lags by over 1 MiB. Every replica keeps the entries that another lacks in memory,
so a new leader has them too. In two runs, the longest stall was 0.9 s and the longest write pause 2.0 s.

**Cost.** Moves run at the slowest replica's rate. Up to 64 MiB per worker, at most a sixteenth of the memory budget unless it has many groups.

**Test.** `pause_background_copies_while_the_slowest_voter_lags`.
