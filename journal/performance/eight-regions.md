# Eight regions on separate machines

## The question

Do eight regions with 30 million databases carry 300,000 transactions/s and 40,000 moves of 4 MB a minute for 10 minutes, through the loss of a
store and then of a region? If not, which resource ends first? One machine cannot answer that: one region's share alone needs about 30 cores
and 650 MB/s of disk writes. Three regions with one eighth of the load each are the smallest cluster that has a pair of regions which
moves databases while a third is cut off, so they come first. Two regions then check the fixes and the number of
stores against the loss of one.

# Release 0.1.0

The set-up and the final figures are in [measurements-0.1.0.md](measurements-0.1.0.md). Every figure here is one run.

## The latency goal was out of reach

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

## Moves beside the full load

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

## Open

- **Killing a store during the combined run stopped its region for over 10 s,** and it had not recovered 40 s later. Without
  moves, the same kill cost 3.5% of the region's throughput. We suspect that moves are paced by the fastest majority, so the
  third replica lags far behind, and commits wait for it once another dies. This is unconfirmed. Pacing on the slowest live
  follower is the next thing to try.
- Load shedding refused 1.4 million first statements in that run. It may still be too eager.
- We killed all nodes while one store had been down for 5 minutes. Its shards then needed all replicas, it needed snapshots,
  and its 32 GB disk could not hold them beside its old copies. The region committed almost nothing in the three minutes
  that we watched. An import could first delete the stale copy, once that is known to be safe.
