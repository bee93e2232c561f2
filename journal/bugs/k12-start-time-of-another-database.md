# A stream from another database's time skipped commits

**Found by** a review, and then a model-run test: the other database's leader was 5 s ahead.

**Cause.** A leader could lead its majority by 10 s, because a delayed message also makes a peer seem behind.

**Fix.** The confirmed time tells the two apart. It is the least delayed agreement of the last 15 to 30 s, so a leader that is over 1 s ahead of both it and the
current readings follows the majority. This also stops restores to the present from lacking the last seconds of such a leader's commits.

**Test.** `test_stream_from_the_time_of_another_database`, and `keep_a_confirmed_clock_while_all_messages_are_delayed`.

**What remains.** Two shards' times can still differ by 200 ms with right clocks (100 ms between the clocks, and the ceiling's 100 ms after a failover
or a move), and by 1.2 s beside a wrong one. A start time is only a number: the stream cannot tell another shard's from its
own, and [the four ways around that](../streams/commit-times.md#not-closed-the-time-of-another-database) still fail or delay every commit. A smaller tolerance
would let sustained delays make commit times lag, which breaks the time of `hello`.

A reviewer proposed to start 1.2 s earlier whenever the start time is no commit of the database's history. We did not build it. The time of a read
of the same database, and an event's time plus 1, with which connectors resume, are not in the history either, and look like another shard's.
With right clocks and one database, those streams would repeat 1.2 s of events before their start time, and fail with 286 in the first 1.2 s
of a recording. It also misses a foreign time that equals one of the database's own. A client that accepts repetitions can subtract 1.2 s itself.

**Cost.** None.

**Why no fix closes the rest.** Shard X acknowledges a commit with the time T. Another client then commits W on shard Y, and a stream of Y's database starts at T.
1. The stream's request has only T. It must return no event before T, or a consumer that resumes at its last event's time plus 1 gets repetitions. T can be
   equal to such a time of Y, so Y cannot treat it differently. The stream therefore has W only if W's time is at least T.
2. W's client need not have seen T, and may use another front and region. So Y learns of T only by a message from X, or by the passing of time.
3. A message would have to precede X's reply or Y's commit, for every pair of shards. That adds a round trip between regions to each commit, and stops
   commits during a partition, in which each region must keep serving.
4. Without one, Y behaves as in a run where X has not committed, and its clock may be 100 ms behind X's. X must then hold its reply until every clock has
   passed T: 100 ms for each commit, and 1.2 s to tolerate a wrong clock, against a goal of 25 ms for the 99th percentile.

The test's two writes share a client, which sends T as its `$clusterTime`. Using that would pass the test and not close the bug, and both ways have a cost.
If Y advances to T, one shard's wrong time spreads to all that the client uses, and their restores by date lack the commits within the lead. If Y waits for T,
a shared client delays all its commits by up to 100 ms after each move or failover anywhere, and by 1.2 s for as long as one clock is wrong.
