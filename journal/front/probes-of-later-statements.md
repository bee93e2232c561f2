# Why every statement is still probed

## The problem

A statement cost six messages: its request and response, and a probe of two followers. In a large region nearly each one is a socket
write. The plan was to probe only a transaction's first statement, because later ones read a snapshot that is already confirmed.

## What the promises allow

| Promise | Without later probes |
| --- | --- |
| Strict serializability, and commits without writes | Holds: the snapshot was current when the transaction began, and writes go through the log. |
| Errors | A statement's error depends on that snapshot. "Aborted" in answer to a commit keeps its probe. |
| Revocation | Holds: the front checks it, with its own proof. |
| No request reads the data of a dropped database | **Breaks.** A cut-off leader answers an open transaction after its successor has dropped the database. |
| The old home serves nothing once the new one may serve | **Breaks** in the same way. |

The successor cannot reach the cut-off leader. So either each statement asks a quorum, or the successor waits for a time.

## The options

Fronts of three builds ran side by side on 9 stores with 3 replicas, at 200 transactions/s each. Kernel time is from three intervals.

| Option | Messages sent per transaction | Socket writes | Kernel, us |
| --- | --- | --- | --- |
| Probe all followers | 16.5 | 14.9 | 446, 481, 501 |
| **Probe a quorum, with a hedge** | 12.5 | 11.4 | 407, 398, 446 |
| That for first statements only, and narrow the two promises | 9.7 | 8.9 | 382, 361, 378 |
| Skip the probe within 50 ms of the last one, while a new leader decides no drop or move for 60 ms | Not built; at best as the row above | | |

On 3 saturated stores the third option took 3 to 6% less of the front's time than the second. Latency was not measured. The third withdraws
two promises, and the fourth is a lease, although only drops and moves would depend on it. We kept the promises, without a clock.

## The hedge

A router probes one follower of three, or two of five, and prefers those to which it writes in that iteration anyway. Those are all probed,
so a busy front of a small region still gets the faster answer. If a response stays unconfirmed for 1 ms, all followers are probed for the
next second. A failed follower therefore costs a shard one more round trip. Calls to other regions probe all followers from the start,
because their hedge would cost another round trip between regions.

## Claims and releases

Not built. A claim at two voters of three would save one of those 11.4 writes, and needs a hedge of its own. A `Release` and a commit's
record could wait for another message to their store, but in a large region none follows for tens of milliseconds, and in a small one they
already share a write.
