# No rerun of an object mapper's transaction after a write

## Problem

The [first check](rerun-without-saved-changes.md) compared a rerun with its aborted attempt. It grew to over 500 lines of rules
about Mongoose's commands, cost a registry round trip per write, and each rule uncovered another pair of programs that send the
same commands, one correct and one not.

## Options

A TCP proxy in front of release abacb91 ran 7 unsafe Mongoose programs, and 800 correct transactions of 8 contending clients.
Each figure is one run.

| Option | Silently wrong, of 7 | Errors, of 800 |
| --- | --- | --- |
| MongoDB 7.0 | 6 | 0 |
| The comparison | 3 | 1 |
| Conflicts at the statement, no check | 6 | 0 |
| No label after a write to an unread document | 3 | 204 |
| No label after any write, with conflicts at the statement but no waiting read | 1 | 182 to 328 |
| The same with waiting reads (chosen) | 1, a rerun that sends nothing | 0 |

The cost is an error for a correct transaction whose front or leader fails after its first write. The comparison let most
of those run again. `stateless-callbacks` restores that.

## Network errors

The driver adds the label itself, so the state must travel with the client. The session object's `operationTime` is the only value
that a driver keeps per object and sends back, and it keeps only the highest. A write's reply therefore has a mark just above
the session's previous time, and every other reply of the transaction a lower time. The mark follows no clock, so a commit can
later get a time that identifies it.

The first design removed the mark only at a commit. That breaks a session that is reused after the application's own abort, and
Mongoose's tests, which throw a transient error themselves. The abort now removes it, unless the transaction had a transient
failure, or the abort may follow a network error. A closed connection of the last statement counts as one, which also covers
socket timeouts.

## Wrong guesses

Model-run reviews found each with a real program.

- **"A mark reaches only its own session."** With `readConcernLevel`, the Node.js driver stores `afterClusterTime` in an object that
  all sessions share, so one interruption refused every later transaction of the client. A mark now has 18 bits from the `lsid`
  and the `txnNumber`. With such a read concern it applies to 8 later numbers, because the `lsid` is pooled.
- **"Objects change only at an acknowledgement."** The callback changes them earlier, and a refused save keeps its changes pending.
  Conflicts at the first write made that common: `push(x); save()` stored `[x, x]`, where the previous release stored `[x]`.
  Removing the label from every refused `$inc` would fail ordinary transfers. Counting a document as loaded if its collection
  was read missed a callback with `countDocuments()`. What remains: the front hashes the `_id`s that a Mongoose transaction has
  loaded, marks a failure as the start of a rerun, and refuses a save there that can hold two attempts' changes. A single
  pushed element cannot. An `$inc` whose first attempt was never sent stays invisible.
- **"A front that has acknowledged nothing may keep the label."** Behind a TCP balancer, another front has: 14 of 100
  transactions lost a save. The label now needs the knowledge that no other front has started the transaction.

## Given up

The comparison also refused a repetition in a new session object with the same pooled `lsid`. Now the error has no label, so a
loop that tests the label ends. A loop that repeats after any error loses the save in its second attempt.
