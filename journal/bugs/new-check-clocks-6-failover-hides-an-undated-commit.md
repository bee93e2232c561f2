# After a failover, a first stream skipped a commit of a disputed time

**Found by** a model-run test of the fixes of wrong clocks. A database that did not record had a commit at a clock 60 s behind. After a failover, its first stream opened at
an earlier time of `hello`, without an error and without the event.

**Cause.** Only the commit's counter marked it as undated. A new leader takes the shard's latest time from the ceiling, which had no mark.
By reading, the archive's watermarks, the feed's state and the naming of a staged database also replaced the latest time by an unmarked one.

**Fix.** The ceiling of an undated time is undated too, and during a dispute the other times keep the mark. So the mark disappears only with a
time that has reached an undisputed present. The stream fails with 286. The ceiling's format is unchanged.

**Test.** `tests/streams/test_undated_commits.py`.

**Cost.** One more write of the ceiling at the start of a dispute.
