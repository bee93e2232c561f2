# A shard stores a ceiling of its commit times

## Problem

A review found that `startAtOperationTime` could skip a commit without an error. Only a watched database stored its latest time, and no
read stored any. After a failover or a move to a clock that was behind, a commit could therefore have an earlier time than a previous
read. The replies to retries, to the statements of a transaction and to a mapper's commit had the front's clock, which can be ahead.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Wait for the largest clock error at each failover | The error has no bound, and 10 s would exceed the time of an election. |
| Store the time with every commit | One more row in each commit of the main job. |
| A ceiling that reads renew too | An idle or full shard would write to serve a read. |
| A ceiling that only commits renew | Chosen: one row per shard and 100 ms, in a proposal that exists anyway. A read reports at most the applied ceiling, so its time can be old, which is safe. |

The seal of a move has the source's time. A frozen copy still serves a stream's reads while other databases advance the source's ceiling, so those
reads report the copy's own last commit. The lead of 100 ms is added to the wall clock and not to the last time, or each move and failover
would add it again.

The price is that a time which is too far ahead stays, and follows moves to other shards. Retention would then delay erasure, so the age of
a commit that is over an hour ahead is that of its capture. Our first version stopped trimming at a commit that the wrong clock had also
captured. Such a commit now expires with the next one that has a plausible time.

## Times that the front chooses

An outcome record has no time, and adding 8 bytes to each would cost every transaction. So the reply to a retried write does not advance
the session's time. A retried commit and a mapper's commit must exceed the session's mark. Raising the commit to that mark would let any
client set a shard's clock. Those replies have a counter that no commit gets instead, and a stream refuses it.

## The time of `hello`

The time of `hello` or `ping` was the front's clock, so a stream that started at it skipped commits if that clock was ahead, or if the leader's
was up to 10 s behind. Refusing it breaks the usual way to obtain a start time. Starting earlier by a bound is unsound, since one clock's error
has none. Subtracting the front's lead over the leader fails when the time comes from another front, or precedes a failover.

Both sides now follow a majority, which the fault model assumes to be right. Each revocation proof carries the time that most of the directory's
voters have reached, and a front reports at most that, less 250 ms. A leader lags its majority by at most 50 ms instead of 10 s: a delayed
reading only makes a peer seem behind, so that direction needs no tolerance for delays. No message was added.
`tests/streams/test_clock_skew.py` has one case for each side. Without the fix the first skipped its event, and the second failed with 286.

## Not closed: the time of another database

An exact commit time can have no margin, so any difference between two shards' clocks, however small, can skip a commit.

| Option, none built | Why not |
| --- | --- |
| Each commit waits out the clock error before its reply | It adds at least 150 ms: the tolerance, and the ceiling's lead after a failover. |
| A hash of the database in each time's counter, and a refusal of the others | It misses 1 in 4,096, and breaks clients that add 1 to a time. |
| A stream refuses a time that its history lacks | That also refuses dates, and the times of `hello` and of reads. |
| A commit exceeds the client's `$clusterTime`, as in MongoDB | It covers only that client's own writes, and needs signed times. |
