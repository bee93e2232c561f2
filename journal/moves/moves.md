# The move protocol

## The problem

A database must never accept writes in two regions, and its write pause must stay under two WAN round trips plus 50 ms.
The first design logged a freeze at the source, logged "moved" or "aborted", and sent a proof that named the target's
copy. Rates and pauses are in `migration-waves.md`.

## What changed, and why

| Change | Reason | Gain |
| --- | --- | --- |
| The freeze and the abort are not logged | Only the leader that froze writes can propose "moved", in the same term. A later leader has that entry or knows that it can never commit. | One replicated fsync less in the pause; nothing to scan for after a failover. |
| The pair (shard, epoch) is the proof | A target keeps only the highest attempt, ordered by move id, source term and a counter, and no attempt can follow the decided one. The epoch is revealed only after the decision is applied. | A redirected front activates the target itself, so a source that dies just after deciding delays nothing further. |
| The catalog polls the source | The source needs no durable list of moves, and never calls the catalog. | Every step is a repeated, idempotent request. |
| Writes freeze only after the target has stored all earlier parts | An unreachable target then never pauses writes. | Costs one more round trip for a tiny database, outside the pause. |

The price of the second row: a front must never take a home from a client, so `recoveryToken` is routed by name.

Records stay as tombstones after a move or a drop, some tens of bytes each. Deleting them would let a delayed `Create`
bring a database back, and we found no safe time at which no such message can remain.

Chunks go through the target's Raft log. That writes each byte twice per replica. A side channel to each replica would
save the log write, but would need its own quorum, repair and truncation rules. [Large moves now use one](bulk-transfer.md).

## A race in the test of a paused front

The test once saw the paused front's increment return 5 instead of 8, with all 8 increments counted: the write ran before
the moves instead of after them. SIGSTOP is asynchronous. On a busy core, a front's threads took up to 9.8 ms to stop (100
trials), which is enough to forward a request. The harness now waits until they have stopped; the assertions are unchanged.
