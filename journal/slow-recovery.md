# A restarted store recovered slowly under load
A model-run test under load found it. Behind a link of 20 MB/s a store needed 12 s after an outage, and a second failure meanwhile
stopped its shards.

**Cause.** A returning voter counts only once it has the log that it missed, and nothing bounded that log. A busy leader also read its
log at no more than three times the write rate. Removing that limit helped only at 125 MB/s: 2.5 s instead of 11.1 s.

**Fix.** Stores time a probe of 1 MiB on each new connection. While a voter behind a link of under 66 MB/s is absent, leaders delay commits
so that the link can carry the missed log in 0.5 s plus a twentieth of the outage. The store of `known_35_second_fault_during_recovery`
was then ready after 2.4 to 3.5 s, and no shard stalled for over 0.9 s.

**Failed attempts.** Model-run tests of the fix found these regressions. Each case passes now.

| Case | Cause | Correction |
| --- | --- | --- |
| `known_3`: moves failed with 133 | The slow store paced its own shards whenever a fast one was absent. | It hands them over then, and declines leadership. |
| `rebuild_beside_link_probes` | Every worker sent probes, also during a replica copy. | One probe per link at a time, after the copy. |
| `large_commit_during_outage` | Each part of a commit waited while it held its database. | Only new commits wait. |
| `rolling_restart_beside_slow_link`, `_disk` | A stopping store chose the slow one, which handed over again without a drain. | It prefers stores that accept leadership. |
| `outage_with_zone_latency` | The round trip counted as transfer time. | That of an empty probe is subtracted. |
| `outage_after_pauses` | A peer's pauses counted too. | Samples above 750 ms [need a confirmation](unmeasured-slow-links.md); shorter repeated pauses still count. |
| `outage_after_congestion` | A slow link was measured again too rarely. | Every 8 to 16 s. |

**Cost.** For the first 60 s of such an outage, writes get a twentieth of the link and wait up to 500 ms each, and moves into the region
can fail with 133. Faster links pay only for the probe.

**Not covered.** Writes after those 60 s, writers that exceed the limit with one commit per 500 ms or with large commits, a link that slows down after its
measurement, and faster links, whose recovery time still follows the load.

**Tests.** `stress_known.second_fault_after_short_outage`, `limit_the_log_that_a_voter_behind_a_slow_link_misses` and
`hand_over_when_only_the_links_of_the_leader_are_slow`.
