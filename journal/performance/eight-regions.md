# Eight regions on separate machines

## The question

Do eight regions with 30 million databases carry 300,000 transactions/s and 40,000 moves of 4 MB a minute for 10 minutes, through the loss of a
store and then of a region? If not, which resource ends first? One machine cannot answer that: one region's share alone needs about 30 cores
and 650 MB/s of disk writes. Three regions with one eighth of the load each are the smallest cluster that has a pair of regions which
moves databases while a third is cut off, so they come first. Two regions then check the fixes and the number of
stores against the loss of one.

## The full run

Commit 5fe2c676, a release build with 16 codegen units, default settings, TLS, 3 replicas and the Node.js driver's handshake. It is **one run**.

| Part | Set-up |
| --- | --- |
| Machines | 107 virtual ones with 844 cores. Each region had 8 stores of 3 threads, and 5 machines with a front, a generator and a mover. Three regions had a catalog node. The regions were 60 to 150 ms apart. |
| Network | Packets passed through a tunnel in user space, with one thread per machine. Machine speeds differ by up to 2 times, and some lost a quarter of their time to other guests. |
| Databases | 30,016,040: 28 million empty, 2 million active of 64 KB, and 16,040 of 4 MB. Each of the last moved to the next region or back every 24 s, because the disks had 24 GB free. An earlier build loaded them. |
| Load | 300,000 transactions/s over 120,000 connections, and 40,000 moves a minute, for 600 s. |
| Faults | A store was killed at second 120, and stayed down. The region of the catalog's leader was cut off from second 400 to 520. |

```bash
scripts/benchmark_machines.py deployment load --databases 250000 --idle-databases 3500000 --moving-databases 2000 --connections 256
scripts/benchmark_machines.py deployment run 37500 --seconds 600 --warmup-seconds 20 --generator-options=--connections=3000 \
    --moves-per-minute 5000 --kill r5-store-2 --kill-at-seconds 120 --phase-starts 120 180 300 398 410 520 --cut-off-region r2
scripts/benchmark_machines.py deployment verify
```

"Outside" omits that region's generators, and the movers of the two pairs of regions that include it. Their databases were in it half of the time.

| Goal | Result | |
| --- | --- | --- |
| 300,000 transactions/s | 300,000 until the cut. Outside, 262,504 of 262,500 over all 600 s. | Met |
| 40,000 moves a minute | 40,100 until the cut. Outside, 30,000 of 30,000. In all 38,700, because the two pairs stood still for 120 s. | Met outside |
| Under 0.01% fail outside | 0 of 157.5 million transactions, and 0 of 4.2 million writes to moving databases. But 49 of 300,000 moves failed with 133, which is 0.016% of the moves. | Met, unless moves count by themselves |
| No write pause above 3 s outside | p50 315 ms, p99 603 ms, longest 2.48 s. The slowest transaction took 1.9 s. | Met |
| Right answers | Every read matched the model. Afterwards `verify` compared every document of the active and the moving databases. | Met |
| p99 within 25 ms, or within 15 ms of bare TCP | **298 ms, beside 118 ms** for the same round trips over bare TCP at the same time. | **Missed** |

The figure for bare TCP is the median of 410 periods of 20 s, whose p99 ranged from 56 to 331 ms. Its p99 over the whole run would be somewhat higher.

| Seconds | Commits/s outside | p50, p99, ms | Moves/s outside | Failed moves | Longest write pause |
| --- | --- | --- | --- | --- | --- |
| 0 to 120 | 262,562 | 81, 284 | 503 | 2 | 1.2 s |
| 120 to 180: a store is dead | 262,580 | 76, 346 | 497 | 9 | 1.2 s |
| 180 to 300: its replicas are rebuilt, in 80 s | 262,474 | 75, 288 | 501 | 38 | 1.5 s |
| 300 to 398 | 262,490 | 70, 221 | 500 | 0 | 1.2 s |
| 398 to 410: the cut, and a new catalog leader | 261,921 | 71, 480 | 436 | 0 | 1.2 s |
| 410 to 520 | 262,538 | 68, 235 | 507 | 0 | 1.2 s |
| 520 to 600: the region is back | 262,461 | 75, 468 | 500 | 0 | 2.5 s |

- The killed store's region kept its rate in every second. Its p99 rose from about 250 to 600 ms until the rebuild.
- The cut-off region served its own clients for 8 s, until its revocation proof expired, and then rejected everything. It was back at its full rate 2 s after the network.
- Moves between the other regions paused for about 6 s while the catalog changed its leader.

## Where the time goes

The limit is the least time in which the busiest resource could do the measured work. It takes the present cost of each operation as given.

| Phase | Time | Limit, and how it is counted | Half, 90% and the last of the 40 generators | Typical request, slowest 1% |
| --- | --- | --- | --- | --- |
| Creating 30 million databases | 1,029 s | 920 s: the busy time of the catalog's one thread, 31 us per database. Spread over all cores, the phase's CPU time would take 110 s. | 930, 1,027, 1,029 s | Not recorded |
| Filling the 2 million active ones, at the same time | 350 s | 82 s: the disks' busy time. | 330, 349, 350 s | Not recorded |
| Filling those of 4 MB, at the same time | 109 s | Not separated | 98, 104, 109 s | Not recorded |
| Transactions alone | 40 s, fixed | 27 s: the mean store's tunnel thread was 68% busy. | All end together | 55 and 255 ms; bare TCP 27 and 80 |
| Transactions, moves and faults | 600 s, fixed | 484 s: that thread was 81% busy. The disks need 351 s, and the stores' workers 379 s. | All end together | 74 and 298 ms; bare TCP 34 and 118 |
| One move in that run | | Not counted | | 1.16 and 4.8 s |
| Verifying | 193 s | 76 s: the stores' tunnel threads. | 99, 123, 192 s | Not recorded |

These are the mean shares of the machines' cores, until 90% of the generators had finished. They come from the kernel's counters of each thread, every 5 s.

| Phase | Machines | Computing: node; generator | Sending: tunnel; other processes and kernel threads | Idle with disk I/O pending | Waiting: taken by other guests; idle |
| --- | --- | --- | --- | --- | --- |
| Creating and filling | Stores | 5% | 3%; 5% | 1% | 3%; 85% |
| | Fronts | 1%; not recorded | 2%; 3% | 0% | 2%; 92% |
| Transactions alone | Stores | 32% | 9%; 15% | 5% | 6%; 33% |
| | Fronts | 31%; 21% | 8%; 12% | 0% | 5%; 27% |
| With moves and faults, outside | Stores | 35% | 10%; 16% | 5% | 4%; 30% |
| | Fronts | 31%; 22% | 9%; 10% | 0% | 3%; 27% |
| Verifying | Stores | 15% | 8%; 8% | 0% | 3%; 63% |

A node's share includes its system calls and its polling. The "other" share rises and falls with the tunnel's, so we count it as sending, but did not
attribute it. In the run with moves, a store's workers were busy for 63% of the time: 23% in socket calls, 17% in requests, 12% in flushes and 9% in other
events. A front's were busy for 61%, and 44% in socket calls. Each store wrote 145 MB/s, its disk was 59% busy, and a sync of the log took 1.5 ms.

| Who was last | Why |
| --- | --- |
| The creates of the region that is farthest from the catalog's leader | Waiting for others. Each generator had two batches in flight, so the nearer regions finished first, and the catalog's thread was only 40% busy in the last 100 s. |
| One generator in `verify` | A slower machine: other guests took 27% of its time, and under 1% from two of its neighbours. |
| The slowest 1% of the transactions | The network, and a fault. Bare TCP shows 40% of the p99. The periods after the kill and the cut were the slowest, and after second 520 a store of the slowest region lost 28% of its time. We did not trace single requests. |
| The slowest moves, and 47 of the 49 failed ones | A fault: they were scheduled between the kill and the end of the rebuild. By the code, a replica that catches up closes the budget of every shard on its worker, and an attempt fails after 20 s. |

### What stands in the way

- **Latency.** Bare TCP has a p99 of 34 ms here even while only databases are created, so 25 ms cannot be shown on these machines. Under load its median round trip
  is 4.9 ms, and the tunnel's one thread is the busiest resource. We add 40 ms at the median and 180 ms at p99, which we have not separated. A statement waits
  for its leader and for a follower's probe, write spacing holds messages, and a store's worker spends 14% of its time in iterations above 2.5 ms and 19% waiting for a core.
- **Creates** cost one thread 31 us each, whatever the number of machines. Its profile is flat: `memmove` has 12%, and no other function above 3.4%. More needs a partitioned
  catalog, or one task per batch instead of one per database.
- **Moves during a rebuild** could avoid their failures if the catalog gave a blocked move another target shard. That is not built.
- **Not shown:** active databases of 4 MB, more data than memory, each moving database moving only once, and a second run.

## Rehearsals

The machines were of the same kind. Each region had TLS, 3 replicas, 3 threads per store, 250,000 active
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
| A learner was promoted long before it had caught up | The promotion needed only its registration entry, which follows the snapshot. Beside the dead voter every majority includes it, so 15 of 20 shards took 5 to 25 s to commit the promotion, and their writes waited. | The leader times rounds of catch-up, and promotes after one of at most 400 ms. |
| A busy shard accepted about one chunk per commit latency | Found by reading: a chunk counted as unapplied log until the shard's latest proposal was applied, although it bypasses the log. A shard needed about 12 chunks a second, at commit latencies near 100 ms. | A segment's chunks count with a sixteenth of their size. |
| A few stalled shards stopped the moves to all others | The sources' windows, which all shards of a region share, were full at 80 to 170 MB per store, while about 7% of the attempts failed. One target received 100 MB/s more than it stored, which fits resent parts. | The catalog starts each move toward the shard with the fewest incoming ones. |
| Leaders stayed unevenly spread | Two shards repeated their short drains for 90 and 150 s, because their backoff started again whenever the successor lagged for a moment. | Not changed. |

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
