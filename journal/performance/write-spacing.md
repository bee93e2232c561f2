# Spacing writes by the round trip

## The problem

On [24 separate stores](scaling-out.md) a region was slower than on 12, and a front made about 60,000 writes a second at both sizes. A worker that waits for
the network has short iterations, so each write carries one message, which slows the network further. These are the messages of one transaction when none shares a
batch. The parts are counted from the code, and the front's sum was measured as 14.6 to 15.3.

| Message | From a front | From stores to fronts | Between stores |
| --- | --- | --- | --- |
| Statements | 3.55 | 3.55 | |
| Commit, or `Release` for the 20% without writes | 1.0 | 0.8 | |
| Term probes. The hedge after 1 ms made them go to both followers. | 7.1 | 7.1 | |
| The claim, at three voters | 3.0 | 3.0 | |
| The record of a commit without writes | 0.6 | | |
| Appends and their replies | | | Up to 3.2 |
| Sum | 15.25 | 14.45 | Up to 3.2 |

**The question for separate machines:** does a region scale once writes are spaced, and do fewer probes and claims add anything then? One machine could not answer
that. With 12 stores on four cores the CPU was full first. Behind a packet limit on loopback (`tc htb`), the kernel combined the writes itself.

## The design

Each write inside a region carries a timestamp, which the peer returns with its next one. A worker then leaves half of what the round trip exceeds 1 ms between
two writes to that node, and at most 10 ms. So congestion lowers the packet rate, and a short round trip or a message after a pause waits for nothing.

| Option | Verdict |
| --- | --- |
| A fixed interval | It would delay every request on a fast network. |
| TCP's own estimate of the round trip | It includes delayed acknowledgements and the peer's held output, so spacing would sustain itself. Not built. |
| Only the excess over the least round trip | That minimum rises under a standing queue, which would end the spacing when it is needed. Not built. |
| Probes through the leader, or a follower that forwards the request | They add half a round trip or more to every statement. Not built, because of the last row below. |
| One queue per peer for all threads of a process | It would need a third of the interval for the same packet rate, but shares connection state between threads. Not built. |

We had [rejected holding](relayed-messages.md) because 400 us would add only 0.4 messages to a write. That assumed the idle round trip. A congested one is ten times as long.

## Measurements on separate machines

Commit 88564083 with switches, in the `quick` profile, with TLS, 3 replicas and 10,000 databases per store. Stores had 6 cores and 2 threads. Beside each was a machine
of 8 cores with a front and a generator of 3 threads each. Packets passed through a tunnel in user space. Every 5 s all nodes took the next variant of a random order,
and the last 3 s count. Rates are in thousands of transactions/s, for each such interval. They fell by up to a fifth during a run, so only large differences mean anything.

| 24 stores, 48,000 connections in a closed loop | Rate | A front's messages and writes per transaction | CPU us: front, store | At 100,000/s: p50/p99 ms |
| --- | --- | --- | --- | --- |
| Before | 123, 124 | 15.3, 12.3 | 502, 426 | 146/610 |
| Only the longer hedge | 130, 125 | 13.8, 11.4 | 507, 413 | |
| A quarter of the excess, up to 4 ms, between fronts and stores | 282, 268, 244 | 13.0, 2.6 | 254, 208 | 93/352 |
| The same between stores too | 299, 296, 244, 250 | 13.0, 2.5 | 247, 197 | 90/261 |
| That with the longer hedge | 284, 269, 252 | 11.3, 2.6 | 254, 204 | 90/257 |
| That without any probe or claim, which breaks promises | 318, 296, 276 | 5.2, 2.1 | 226, 189 | 51/252 |
| **A second cluster: half of the excess, up to 10 ms. Chosen.** | 276, 280 | 12.8, 1.9 | 236, 200 | 82/279 |
| That with the longer hedge | 286, 276, 261 | 11.2, 1.9 | 235, 203 | 80/242 |
| That up to 4 ms | 267, 280 | 11.2, 2.0 | 240, 202 | 87/446 |
| That up to 10 ms, and relaying from two connections on | 279, 284, 280, 270 | 11.2, 1.9 | 234, 201 | 83/379 |
| All of the excess, up to 10 ms, with the longer hedge | 300, 300, 288 | 11.3, 1.4 | 222, 190 | 76/285 |

The longer hedge waits as long again as the response took, and does not probe all followers afterwards. It saved 2 messages and no time, so it was not kept.
Using all of the excess was faster here, but would double the cost on a network whose round trip is long without congestion.

| Stores | Before | A quarter, up to 4 ms | Half of the whole round trip, up to 10 ms, with the longer hedge |
| --- | --- | --- | --- |
| 3 | 42, 39, 39 | 40, 44, 43 | 47, 43, 41 |
| 12 | 147, 130, 131 | 148, 145, 140 | 179, 161, 157 |
| 24 | 123, 124 | 299, 296, 244, 250 | 338, 298, 279, 272 |

So 24 stores keep 81% of linear throughput in the middle column and 85% in the last, against 38% before. The chosen values ran only on 24 stores, where 278,000/s is 82% of eight
times 42,200/s. Six stores were not measured. No transaction of a closed loop failed, and the first cluster passed `verify`. At 100,000/s, 1,769 of 10.7 million arrivals found no connection
within 1 s in the first cluster, whose variants included the old one, and none in the second.

Three regions of 5 stores, at 112,500 transactions/s and 250 moves/s, had a p50/p99 of 171/1,270 and 185/734 ms before, and 91/353 ms with the first spacing row. A front's
writes per transaction fell from 5.0 to 1.3.

## On one machine

Full `wide` on 9 cores of an idle 32-core AMD EPYC virtual machine, with the default layout. Variants alternated every 2 s, eight times each. Latency is the median p50/p99
in ms of their second seconds, whose p99 varied by a factor of 2 or more. The standard error of a rate is about 1,100/s.

| Variant | At 19,300/s | At 24,100/s | Saturated | A front's messages and writes at 24,100/s |
| --- | --- | --- | --- | --- |
| Before | 8.1/19 | 8.6/36 | 29,400 | 10.5, 4.9 |
| The chosen spacing | 8.9/20 | 8.8/47 | 28,000 | 10.6, 5.1 |
| That only between fronts and stores | 8.7/30 | 8.0/30 | 29,900 | 10.6, 4.9 |
| The longer hedge | 8.6/19 | 8.1/25 | 30,700 | 9.7, 4.6 |
| Probes and claims do not end a store's batch of prefetched requests | 7.9/18 | 8.6/38 | 29,900 | 10.6, 5.1 |
| No probes or claims, which breaks promises | 6.1/16 | 6.9/20 | 33,200 | 5.1, 3.5 |

Spacing saved no write there, and may have cost a little. Its long round trips were waits for a busy worker, which batches anyway. **So a round trip now excludes the receiver's
previous iteration at both ends. Every figure in this entry precedes that change.** The two other switches showed no gain above the noise, and were not kept.

## What stands in the way

- **On one machine, messages are not the limit.** Without any probe or claim, saturation rose by 13 +- 6%, to less than the goal of 35,000/s within 25 ms. The promises about
  dropped and moved databases [need those probes](../front/probes-of-later-statements.md) unless there is a lease. A saturated front spends 87 of its 121 us in
  [socket calls](where-the-time-goes.md), mostly the 9.1 that its clients cause. There are no wasted acknowledgements: 95% of all segments on loopback carried data.
- **On separate machines the latency is the tunnel's.** Even without probes and claims, 100,000/s on 24 stores had a p99 of 252 ms. At saturation a transaction there takes 436 us
  of CPU time, against 370 us on 3 stores, and the machines are about 75% busy.

## What it costs

A crash loses held output. That is a loss which the protocol allows, but three messages are neither awaited nor resent, and matter only if they precede a crash or the end
of a lease. Those are written at once. The record of a commit without writes is held, because it would add 0.6 writes per transaction. Its loss makes a repeated commit through
another front fail, which reruns a transaction that wrote nothing.

On an uncongested network with a round trip of 2 ms, a busy link holds a message for 0.25 ms on average, each way. That is calculated, not measured.
