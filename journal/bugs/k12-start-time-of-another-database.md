# A stream from another database's time skipped commits (K12, leads/5)

**Found by** a review, and then a model-run test: the other database's leader was 5 s ahead.

**Cause.** A leader could lead its majority by 10 s, because a delayed message also makes a peer seem behind.

**Fix.** The confirmed time tells the two apart. It is the least delayed agreement of the last 15 to 30 s, so a leader that is over 1 s ahead of both it and the
current readings follows the majority. This also stops restores to the present from lacking the last seconds of such a leader's commits.

**Test.** `test_stream_from_the_time_of_another_database`, and `keep_a_confirmed_clock_while_all_messages_are_delayed`.

**What remains.** Two shards' times can still differ by 1 s, and by 100 ms with right clocks. A start time is only a number: the stream cannot tell another shard's from its
own, and [the four ways around that](../streams/commit-times.md#not-closed-the-time-of-another-database) still fail or delay every commit. A smaller tolerance
would let sustained delays make commit times lag, which breaks the time of `hello`.

**Cost.** None.
