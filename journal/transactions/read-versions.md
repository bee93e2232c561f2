# Read versions: the leader's applied index, confirmed by the caller's probes

## Problem

A read version must include every acknowledged commit. The leader's applied index does, unless that leader has been
replaced without knowing it. Ruling this out must not depend on clocks, and must not add a network hop: with up to eight
round trips per transaction and 2 ms per hop, a second hop per statement breaks the 25 ms target.

## Options

Only the last was built. The others were rejected by counting hops or by the no-clock invariant.

| Option | Sequential round trips per read | Objection |
| --- | --- | --- |
| A regional sequencer | 2 or more | A region-wide bottleneck, for an order that nothing needs across databases. |
| Leader lease | 1 | A pause or a clock error gives a stale read. |
| Raft's ReadIndex: the leader asks its followers | 2 | The second hop, and work on the busiest thread. |
| **The caller probes the followers in parallel** | 1 | Up to two more small messages per flush. |

## Design

The leader answers at once and attaches a claim: its term and its voters. The router delivers the response when a quorum
of those voters has reported no higher term, in answer to probes sent after the call began. Then no later leader existed
when the client's request arrived. Responses that are backed by a log entry carry no claim.

- **One counter numbers calls and probes**, so "sent after" is an integer comparison. It starts at a random value, and
  answers outside this start's range are ignored.
- **Only the newest answer per replica is kept.** A later probe confirms all earlier calls, so a lost probe needs no
  resend under load. The reply repeats the shard ids. The first design kept a table of probes in flight, which a dead
  follower would have filled at one entry per flush.
- **All followers are probed.** Probing one would halve the messages, but a slow follower would then stall reads.
- **A refuted claim needs no code of its own.** An answer with a higher term names the new leader, and a change of leader
  resends every call that is held elsewhere.
- **No timer per call.** A 50 ms tick (10 ms while a leader is sought) visits the calls in flight.

The same probes find leaders. Within a known term only a node's statement about itself counts, because followers keep
naming a dead leader until they elect another.

A region is unreachable after 16 unanswered query rounds, at least 100 ms apart. Rounds are counted instead of time, so
that a front which resumes from a pause does not refuse every region.

`crates/routing/tests/router.rs` scripts these cases. The planted bug `NoTermProbe` skips the confirmation.

## Cost

A call with its response and confirmation takes 0.15 to 0.17 us in the router (three runs of 1.6 million calls to one
shard, 32 per flush, `quick` profile, without message encoding or clock reads).
