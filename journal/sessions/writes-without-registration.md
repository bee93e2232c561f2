# Retryable writes register nothing

## The problem

Each retryable write waited for a registration, and one of Node.js cost 18 messages beside its own 6. All of that served to tell a retry
from a [concurrent write with the same `txnNumber`](concurrent-writes-of-one-session.md), which few programs send. The records also
stayed behind when a database moved, so two equal writes across a move were both acknowledged, with one stored.

## The decision

The outcome record, in version 3, names the attempt that has run and tells whether the lower numbers were used. Only a write that finds
another attempt there, with an equal command, asks other fronts. The rules that decide it are those from before. The directory's voters
relay the inquiry, and keep each front thread's last heartbeat, which answers for it after a crash. A write of Node.js now takes
[6 messages instead of 24](one-claim-per-transaction.md).

## The options

| Option | Result |
| --- | --- |
| Ask only the first attempt's front, and replay if it or its connection is gone | Not built. It acknowledges both of two equal writes after an idle timeout or a front's restart, and runs a retry twice that has taken the number of a write to another database. Both were refused before. |
| Send one unacknowledged record per write | Not built. It keeps every case, and a cost per write. |
| Ask all fronts of the region which numbers they have seen | Chosen. It happens only if the first front's answer does not decide. |

## What failed

A model's review found that a front's crash erased the only evidence of a concurrent write to another database, so a retry ran twice.

1. Refusing every repeated write whose previous front is silent would have failed each loop of equal increments at a crash. Not built.
2. A message for each switch of databases fixed it. But a server with one database per user switches at nearly every write.
3. Switches then travelled in a bounded number of heartbeats. Sequential sessions can use up that bound.
4. So a switch beside a write that is still running is exempt from the bound. No sequential session causes one.
5. That left a first reply that was sent and lost. Its switch waited up to 250 ms, or was omitted after 64 others, and all six cases of
   `refuse_a_renumbered_retry_after_the_crash_of_a_busy_front` ran twice. Reporting every switch is not enough, because a crash loses
   those that wait. So the heartbeat that uses up the bound says so, and until the next one the front's silence counts as a switch. This
   is option 1, but only for such a front. No switch is omitted: those of 512 sessions cause a heartbeat at once.

## Costs

- A write that equals its session's previous write to the database, on another connection, is sent to the leader twice. The same review
  measured equal increments from 16 clients: no change locally, and 328 instead of 422 writes to a home 100 ms away, with a p99 of 209
  instead of 110 ms.
- A Node.js session that has used several fronts and several databases cannot show that it has left no number unused. Its retry then
  needs the first connection's disconnect, or takes 2.3 s after a crash, like one of asynchronous Python.
- A front that crashes while it defers switches cannot show that a number is unshared. An equal write that follows one through that front
  then gets error 6 after 2.3 s, once per session, although it may be new. That needs four switches on one thread within 250 ms, and
  lasts for the 30 minutes that relays keep a heartbeat. About 18,000 equal increments on 6 databases met no such error while each front and
  store was killed in turn. The relays' work for the additional switches has not been measured.
- A retry into a later database of the same name now relies only on [the sessions that the drop has handed over](sessions-beyond-a-drop.md).
