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

The time of `hello` or `ping` is still a front's clock, and a stream takes it literally. Nothing was built, because no option is both sound
and compatible. Refusing it breaks the usual way to obtain a start time. Starting earlier by a bound is unsound, since one clock's error has
none. Subtracting the front's lead over the leader fails when the time comes from another front, or precedes a failover.
