# Control commands that arrive late

## Problem
A `dropDatabase` timed out at an isolated front. The database was dropped and created again through another front, the
network healed, and the first command deleted the new database. Command ids made it run at most once, but it had never run.

## Options
| Option | Why not, or why |
| --- | --- |
| Send the database's id with the drop | Covers only drops. A late create, move or password change has no id to compare. |
| A deadline in the command | Needs synchronized clocks, and a client can give up at any time. |
| A version in every entry | Needs tombstones for absent names, and a new format for 30 million rows. |
| Always read a position first | Doubles the latency of every `createDatabase`. |
| Send the last known position, and get a new one on a conflict | Chosen. |

The rule needs no clock: a position obtained while the client waited is below that of every command that starts after it
gave up. A stale position only causes a conflict, so fronts learn it with their revocation proofs. The leader keeps the last
position of recent names in memory. A new leader's positions are above all old ones, so nothing is stored.

Commands that change nothing count too. "`dropUser`: not found", followed by a late `createUser`, would leave a user that
the operator believes gone.

A plain retry would let a stream of password changes starve a `dropUser` from a distant region. A conflict therefore
reserves a position, and reservations of one name run in order. One that is abandoned delays the name by at most 1.5 s.

Not solvable here: a request that the network between a client and its front delivers late, together with no sign that the
client has gone.

## A request and its connection's end that arrive together

Seed 38 of the promise check, at `447b641` under load, lost a recreated database. Its `dropDatabase` went to a paused
front, and the client timed out and closed the connection. The front resumed 14 s later, and its audit log has that drop
as successful 0.4 s afterwards.

From the code: the request waits for a new revocation proof, which brings a new position. The end of the connection is a
separate event, which the event loop reads one iteration later and delivers after the peers' messages. So the client
still counted as waiting. A front now asks the kernel (`POLLRDHUP`) before each submission of a control command.

That order is inferred. Seven tries with a real front, a pause of 8 s and up to 8,000 other connections did not
reproduce it, so the regression tests set the order in a mock context and check the kernel's answer separately. The
simulator reports a disconnect in order, and could not have found it.

## One rule without exemptions

Creates, moves and schemas were exempt for delays below 1 s, and other drivers' changes of a region for any delay. A create that
was delayed by 200 ms undid a later drop. The exemption was meant for concurrent clients, but they do not need it: a command that
changes nothing runs however late it is, and the others are resent.

- **Bulk commands.** Answering 391 after some items had run needed their saved results, a longer shutdown and an unknown outcome
  for a failed login. Reporting 133 per item instead would fail an idle PyMongo client that moves databases which others have created.
  Answering 391 whenever the catalog has advanced would resend nearly every batch on a busy cluster. So the front first asks the
  catalog whether any name is late, which costs one query per bulk command. Its effect on throughput was not measured.
- **Regions.** Ordering them in the catalog would make them depend on it. The placement leader's reservation now has its
  monotonic time, from which the front subtracts the time since the previous reply. The leader refuses a change that may have been
  sent before its last change or its election. Checking at the reservation is wrong: an earlier reservation can still execute in between.
