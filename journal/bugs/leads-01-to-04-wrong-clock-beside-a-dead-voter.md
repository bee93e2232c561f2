# One wrong clock beside a dead voter became the shard's time

**Found by** a model-run test of suspected bugs. One of three stores was down, and a second restarted with a wrong clock. A day ahead: restores
lacked every later commit, also in the region to which a database then moved. Behind: a TTL deleted renewed documents, a restore had a
later delete, and a stream from `hello` skipped a commit. With a slow follower, expired documents stayed visible.

**Cause.** With two readings that disagreed, `compute_shard_time` took the leader's own. Commit times never fall, so a lead stayed, and a move's seal spread it.

**Fix** (`peer_clocks.rs`).
- A replica keeps the time on which its group's majority last agreed, and continues it on its monotonic clock. That time decides between two clocks, also for expiry.
- A restarted worker gets it from a peer whose clock disagrees, at the latest with the votes of its election (`ConfirmedTime`, cluster version 5).
- If no running voter has one, the time is *disputed*. Commits then take the earlier clock, so nothing leads. `$currentDate`, `$$NOW` and generated
  timestamps fail with 96. The first commit starts a gap in the archive. Commit times get a counter from 2^17 on, and a stream whose start time
  directly follows such a commit fails with 286, unless that start time is itself such a commit's.
- Times that already lead by over 11 s, from release 0.4.0 or a wrong majority, cannot fall: tokens, feed keys and history rows are ordered by them. So
  the archive refuses the period (`undated.rs`), stores it so that the refusal outlasts the lead, and `status --check` fails. Moves from the shard fail with the cause.

| Option, not built | Why not |
| --- | --- |
| Refuse leadership while the time is disputed | Stops the shard once both running voters have restarted. |
| Take the stored ceiling as a third clock | It proves only that a clock is behind by more than the shard's idle time. |
| Archive a wall time beside each commit time | While the time is disputed there is no wall time to archive. |
| Count a dead voter's old reading for expiry | It may have been wrong when it was read. |

**Tests.** `tests/replication/test_wrong_clocks.py`, and `peer_clocks/tests.rs`.

**Cost.** One message variant, and one object per log that has led. While the time is disputed: no generated dates, and a gap in the archive. Until
`upgrade finalize`, every restart with a wrong clock beside a dead voter disputes it. A shard that leads restores no later date and moves no database until
the lead has passed; its dropped databases also leave the archive that much later. Each worker reads its clocks ten more times per second.

**What remains.** Only the source of a move checks the lead, so a source of release 0.4.0, or one whose majority is still wrong, passes it on.
The target then refuses the period too, if the lead exceeds 11 s. [Expiry during a dispute](k14-expired-documents-at-a-disputed-time.md) has its own entry.
