# One follower with a degraded disk throttled all shards of its region

- **Found by** a model-run test of the [paced catch-up](limits-04-restarted-store-never-catches-up.md), before its release.
- **Symptom.** One store of three had syncs of 600 ms, and had handed over its shards. The others then committed at its rate, and it still did not catch up.
- **Cause.** Only a stalled log, with a write of over 750 ms, ended the pacing. A disk that was too slow to lead still set the rate of every leader.
- **Fix.** A follower delays commits only while its disk latency is `Normal`.
- **Test.** `delay_no_commit_for_a_voter_whose_disk_is_too_slow_to_lead`.
- **Cost.** Such a store stays `blocked` for as long as the load exceeds its rate, as in 0.4.0. Syncs of 75 to 187 ms still slow the commits, by design.

Eight writers offer 60 MiB/s on 5 busy cores, beside eight small counters. The figures are ranges over periods of 5 s.

| Build | Runs | Writes, MiB/s | p90 of the counters, ms |
| --- | --- | --- | --- |
| Before the pacing | 1 | 58 to 60 | 7 to 13 |
| With it | 2 | 18 to 33 | 133 to 488 |
| With this fix | 1 | 59 to 60 | 6 to 8 |

The same review checked `keep_moves_paused_while_a_voter_without_long_syncs_lags`, whose assertion had become `>= Elevated`. The pressure there alternates
between `Elevated` and `Throttled`, and the latter does not depend on the rule under test. The test now samples a whole period of 5 s. It fails if the leader gives that voter up.
