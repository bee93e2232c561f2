# Eight regions on separate machines

## The question

Do eight regions with 30 million databases carry 300,000 transactions/s and 40,000 moves of 4 MB a minute for 10 minutes, through the loss of a
store and then of a region? If not, which resource ends first? One machine cannot answer that: one region's share alone needs about 30 cores
and 650 MB/s of disk writes. Three regions with one eighth of the load each are the smallest cluster that has a pair of regions which
moves databases while a third is cut off, so they come first. Two regions then check the fixes and the number of
stores against the loss of one.

## Rehearsals

All machines were virtual, with 8 cores, and their packets passed through a tunnel in user space that shares those cores. Their speeds differ
by up to 2 times, and some lost a quarter of their time to other guests. Each region had TLS, 3 replicas, 3 threads per store, 250,000 active
databases of 64 KB, 37,500 transactions/s and 83 moves of 4 MB a second. Every row is one run.

### Three regions of 5 stores

They had 4 machines with a front and a generator each, and 11 million databases in all. `verify` passed after the last row.

| Run | Commits/s of 112,500 | p50, p99, ms | Moves/s of 250 | Longest write pause | Failed transactions |
| --- | --- | --- | --- | --- | --- |
| Commit 8856408 without moves, 30 s | 112,506 | 69, 224 | | | 0 |
| With moves, 45 s | 112,529 | 174, 970 | 224 | 1.4 s | 0 |
| With a killed store, and later another region cut off, 220 s | 97,299 | 772, failed | 130 | 25 s outside that region | 7.6% outside it |
| Restarted with [write spacing](write-spacing.md) switched off, 25 s, before and after the next row | 113,276; 112,440 | 171, 1,270; 185, 734 | 210; 238 | 2.8 s; 1.4 s | 0 |
| With it switched on | 112,746 | 91, 353 | 250 | 1.1 s | 0 |

The run with faults failed for five reasons.

| Cause | Evidence | Change |
| --- | --- | --- |
| Four stores cannot carry the load | With five, the tunnel's thread was 85 to 96% busy and the workers 75 to 86%. With four, the region committed 31,600/s. | 8 stores per region, and write spacing. |
| A learner was promoted long before it had caught up | The promotion needed only its registration entry, which follows the snapshot. Beside the dead voter every majority includes it, so 16 of 20 shards took 5 to 25 s to commit the promotion, and their writes waited. | The leader times rounds of catch-up, and promotes after one of at most 400 ms. |
| A busy shard accepted about one chunk per commit latency | Found by reading: a chunk counted as unapplied log until the shard's latest proposal was applied, although it bypasses the log. A shard needed about 12 chunks a second, at commit latencies near 100 ms. | A segment's chunks count with a sixteenth of their size. |
| A few stalled shards stopped the moves to all others | The sources' windows, which all shards of a region share, were full at 80 to 170 MB per store, while about 7% of the attempts failed. One target received 100 MB/s more than it stored, which fits resent parts. | The catalog starts each move toward the shard with the fewest incoming ones. |
| Leaders stayed unevenly spread | Two shards repeated their short drains for 90 and 150 s, because their backoff started again whenever the successor lagged for a moment. | Not changed in these runs. |

We first blamed the stalled shards on the outage pacer, because most stores had logged their links as slow, at 50 to 65 MB/s. But the stall outlasted
the pacer's 60 s. The log does not say when a link becomes fast again, so we do not know whether it was active.

For the promotion we rejected a bound in bytes, because an entry of 1 KB can name a segment of 4 MB. Removing the dead voter first would avoid the
wait entirely, but the group would have fewer copies than before. After three rounds without a gain the learner is promoted anyway. One that is
slower than the commits has ever longer rounds, and can remain a learner while the load lasts.

### Two regions of 8 stores

They had 5 machines with a front each, those three changes, and write spacing between fronts and stores. One store was killed at second 40 of 210.
The changes were not measured one by one, but only the promotion affects the first row.

| Figure | 5 stores, before | 8 stores, after |
| --- | --- | --- |
| From a promotion to the removal of the dead voter | Up to 25 s | At most 0.3 s |
| Failed transactions | 7.6% | 0 of 15.8 million |
| Longest write pause | 25 s | 1.0 s |
| Moves/s per region during the rebuild | About 35 | 80 |
| Failed moves | 1,019 of about 9,000 | 76 of 35,000 |
| p50 and p99, ms | | 60 and 234; bare TCP had 26 to 46 and 83 to 212 |

## Release 0.1.0

The set-up and the final figures are in [measurements-0.1.0.md](measurements-0.1.0.md). Every figure here is one run.

### The latency goal was out of reach

We expected 1.4 to 2 ms per round trip and measured 1.5 to 4.0. The 5% of transactions with nine network hops then set an
idle floor of about 33 ms at p99. Under load the tunnels add much more: p50 rose from 21 ms at 30,000/s to 63 ms at 300,000/s.

| Tried | Result |
| --- | --- |
| 2 store threads, 250,000 databases | A region saturated at 32,000/s, with a fifth of the threads' time in page faults. Keeping freed memory cut their kernel share to about 14%, but throughput barely moved. |
| Forcing huge pages | No gain. The heap already used them. |
| Load shedding by round-trip time | It mistook the network for overload: up to 1.3 attempts per commit, and 9 of 22 generators had failures. It now uses event-loop delay. |
| Fronts with 2 threads and 1 ms batches | Better on fast machines; two slow ones fell behind. |
| Fronts with 3 ms batches | p99 in the large region fell from 290-360 to 200-300 ms. We settled on 2 ms. |
| 3 store threads instead of 4 | No clear change. |

### Moves beside the full load

Alone, 4 MB moves reached about 577 a second of 667 offered. Beside 300,000/s, slow clients and journals:

| Version | Steady commits/s | Moves/s | Longest write pause |
| --- | --- | --- | --- |
| Chunks enter the target's log as they arrive; 32 MB in flight per source thread | 251,000 | 330 | 2.6 s; 3.6 s in a run with 4 threads |
| At most 384 KB unapplied per shard; 16 MB in flight | 298,800 | 137 | 5.0 s |
| 768 KB and 6 MB, resent parts dropped, load shedding on, with two faults | 227,700 | 170 | 53 s |

Pacing protects transactions at the cost of the move rate. In the second row about one attempt in seven failed; we guessed
that parts waited past the resend interval. The third row changed several things at once, so it shows no single gain.
Pauses cluster at 2.4 s in every version, and we do not know why.

`rmw` journals fell to 1 to 15 commits/s, because an attempt took longer than the fixed 15 ms turn, and writers whose turn
expired went back to the head of the queue. With adaptive turns, attempts per commit fell from 3.6 to 2.3.

### Open

- **Killing a store during the combined run stopped its region for over 10 s,** and it had not recovered 40 s later. Without
  moves, the same kill cost 3.5% of the region's throughput. We suspect that moves are paced by the fastest majority, so the
  third replica lags far behind, and commits wait for it once another dies. This is unconfirmed. Pacing on the slowest live
  follower is the next thing to try.
- Load shedding refused 1.4 million first statements in that run. It may still be too eager.
- We killed all nodes while one store had been down for 5 minutes. Its shards then needed all replicas, it needed snapshots,
  and its 32 GB disk could not hold them beside its old copies. The region committed almost nothing in the three minutes
  that we watched. An import could first delete the stale copy, once that is known to be safe.
