# Expiry, timestamps and outcome records

## Problem

TTL indexes were lazy: a read skipped the documents that had expired by the store's clock at the start of its
transaction, and later inserts deleted them. That needs no background task, but the clock was an input that conflict
detection did not see. One transaction read a seat hold, a second one found it expired and refunded it, and the first
then renewed it: both committed, with no fault. After a failover to a slower clock, a deleted session came back.

## Options

| Option | Serializable | Hidden as soon as it expires | Cost |
| --- | --- | --- | --- |
| Delete in the background only, as MongoDB does | Yes | No, so a program that followed the manual would break | None |
| A stored expiry time per database, which reads use in place of the clock | Yes | Yes | Each advance conflicts with every open transaction on a TTL collection. With steady expiry, one that repair does not cover would never commit. |
| **Delete by an ordinary commit, and hold new work until the due deletions are applied** | Yes | Yes, except for a backlog that takes over 1 s | A request can wait for one commit |

Only the third was built. The second would have hidden a large backlog at once, but its conflicts hit applications that
have no backlog at all.

The leader must know when the next document expires without reading each TTL index at each request. It keeps a forecast:
the oldest date of each index, and the key ranges before those dates. A commit that writes into such a range, or changes
the definitions, discards it. For a database without a TTL index that is one more read of the definitions when it becomes
active, and one lookup in each commit's writes.

A request waits only for what had expired when it arrived. Waiting until nothing is due would never end in a database
where a document expires every millisecond.

## Idle databases

We first planned a per-shard index of due times. Every commit and every move would have had to maintain it, and data of
the first release would have needed a migration to fill it. An idle database's expired rows are invisible anyway, since
its next request deletes them first, so only erasure needs them gone. A pass over all records four times per purge period
does that, and also finds the rows of dropped collections that a failover left behind, and old stored replies. With 3.75
million databases in a region it visits about 170 a second (computed, not measured).

## Stored replies hold documents

The reply of `findAndModify` is stored for retries, so it is a copy of a document that the user may then delete and
`compact`. Upserts and duplicate key errors store values too. Erasure removes such replies but keeps their records: a
retry learns "unknown", and never runs again.

## Outcome retention

Records lasted 10 minutes while `hello` advertised 30. A transaction notices an expired record, because it has a read
version to compare with the bucket's horizon. A retryable write has none, so it ran again. Retention is now 35 minutes.
Keeping 10 for transactions would have been wrong: a transaction's record replaces that of its session's earlier write,
and is then the only thing that rejects that write's retry.

## A rejection on a full disk

A full disk cannot store the record of a rejection, so only the rejecting leader knew of it, and a duplicate could run
after its restart (simulator seed 2301). A write now names the term for which it is meant, and any other leader answers
`StaleTerm`.

The first attempt left the term out when the front did not know it, to save a round trip. Such a write could then not be
rejected for certain, so the first write on a full disk got "outcome unknown" in place of 14031, which a test of the front
caught. Now a front thread that has never had a confirmed response from a shard pays one more round trip for its first
write there.

## Timestamps

`$currentDate` built timestamps from the millisecond, so they repeated. A counter in the leader's memory would be unique,
but in the order of execution, and a client that reads above the greatest timestamp that it has seen needs the order of
commits. The counter is therefore a row that each such statement reads and writes. Concurrent transactions conflict on it,
and repair gives the later one a new value unless its client has seen the old one.
