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

While reading that code we found that a worker wrote to a peer whenever it had read from it. That is meant for a store's replies. On a
front it sent the requests of the clients that happened to be read earlier, and the probes of the same iteration then took a second write.

## Measurements

Both changes together, with a threshold of six, at which only the fronts relayed. Six stores of 4 threads shared two cores of a busy
machine, and two fronts of 3 threads a third. There were 3 replicas and 600 connections in a closed loop, in two alternating pairs of 5 s.

| | Transactions/s | Server CPU time each, us | A front's writes to stores per transaction | A store's reads |
| --- | --- | --- | --- | --- |
| Before | 6,050; 5,988 | 493; 499 | 4.19; 6.34 | 5.75; 4.24 |
| After | 6,605; 6,576 | 453; 452 | 3.17; 1.74 | 3.66; 2.93 |

## What it costs

A relayed message waits for the worker that reads it, and then for its own. A stalled worker delays all messages of some remote threads
in place of some messages of all. A message can overtake a relayed one of the same link, so replication is never relayed. A cancellation
that overtakes its statement is ignored, as a lost one would be.
