# One write per remote node

## The problem

A worker has a connection to every remote worker, and writes to each that has output in an iteration. So batches shrink with the product
of the thread counts: a front's writes per transaction rose from 5.0 to 8.4 between 3 and 12 [separate stores](scaling-out.md), of which 4.6
go to clients. A write takes about 8 us on loopback, and its cost hardly depends on its size.

## Options

| Option | Verdict |
| --- | --- |
| One socket per pair of processes, behind a lock | Not built. Workers finish their iterations at different times, so their messages share a write only if they wait for each other. Failure detection, segmentation and TLS state would all become shared. |
| Holding a connection's output for a part of the round trip | Not built. At 24 stores a front's thread sends about 1,000 messages a second to each, so 400 us would add 0.4 messages to a write. |
| A fixed worker that relays all traffic of a peer | Not built. Every round trip would wait for two more event loops, also where writes are cheap. |
| Combining one iteration's writes per node, if it has many | **Chosen.** Nothing is held or shared, and every connection stays, so failure detection is unchanged. |

The chosen design divides a worker's writes by up to the thread count of the other side. It does not combine the writes of one node's
threads with each other. The threshold of four writes was chosen, not tuned: it leaves the default local layout unchanged.

A worker also wrote to a peer whenever it had read from it, so that the peer could work on a store's replies meanwhile. But a store answers
its last batch of requests only at the end of the iteration, and a front sends its probes then, so both often wrote twice. We first restricted
that early write to replies, and then removed it.

## Measurements

Relaying and the restricted early write together, with a threshold of six, at which only the fronts relayed. Six stores of 4 threads shared two cores of a busy
machine, and two fronts of 3 threads a third. There were 3 replicas and 600 connections in a closed loop, in two alternating pairs of 5 s.

| | Transactions/s | Server CPU time each, us | A front's writes to stores per transaction | A store's reads |
| --- | --- | --- | --- | --- |
| Before | 6,050; 5,988 | 493; 499 | 4.19; 6.34 | 5.75; 4.24 |
| After | 6,605; 6,576 | 453; 452 | 3.17; 1.74 | 3.66; 2.93 |

Each change alone was [switched at random](thread-placement.md#method) under one load, on a heavily disturbed host. The wide layout had 3 stores of
4 threads and 2 fronts of 5 on 24 cores, with 10,000 databases. Cells are thousands of transactions/s at saturation, or p50/p99 in ms.

| Load | Without relaying | With it | Early writes: always | Only replies | Never |
| --- | --- | --- | --- | --- | --- |
| Wide layout, saturated | 39.3 | 40.4 | 39.4 | 39.6 | 40.3 |
| The same at 25,800/s | 19.5/57 | 18.1/56 | 19.5/56 | 18.9/57 | 17.5/57 |
| The same at 9,900/s | 10.2/26 | 10.5/25 | 10.2/29 | 14.1/34 | 9.9/25 |
| `wide`, default layout, saturated | | | 20.9 | 19.7 | 20.2 |
| The same at 15,100/s | | | 14.3/43 | 15.3/48 | 17.1/43 |
| `warm`, default layout, saturated | | | 24.7 | 26.2 | 27.8 |
| The same at 21,600/s | | | 13.4/29 | 14.4/30 | 13.0/27 |

The standard error of a rate is about 1,000/s. So only the gain on `warm` is above the noise, and neither change showed a cost in latency.
Never writing early is also the least code.

## What it costs

A relayed message waits for the worker that reads it, and then for its own. A stalled worker delays all messages of some remote threads
in place of some messages of all. A message can overtake a relayed one of the same link, so replication is never relayed. A cancellation
that overtakes its statement is ignored, as a lost one would be.

A review found two more ways to lose messages. The end of a connection could overtake the relayed last messages of a stopping worker, so
such a worker no longer relays. And a connection whose output was always relayed did not notice that its peer had closed it during a
partition, until the keepalive after 60 s, while the peer dropped those messages. So every 64th output of a connection is now written directly.
