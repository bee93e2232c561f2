# Commits in a log segment without a name
A model-run test of disk faults found it. After one failed directory sync, or a second without file descriptors, a restart lost
acknowledged commits.

**Cause.** The first attempt to release a segment removed it and then failed. The second chose to recycle it, and took the rename's
`NotFound` for "already renamed". Writes and syncs of the open file succeeded. A segment that another program deleted went the same way.

**Fix.** A segment is recycled only if its file has the new name. A frame is durable only if its file still has a link after the
sync. Otherwise the write is repeated, after every removed segment has been written again from its open file.

**Cost.** One `fstat` per log write.

**Tests.** `recycle_no_removed_segment` and `keep_entries_that_follow_the_removal_of_open_segments`.
`test_commits_survive_the_removal_of_a_running_log` deletes the segments of a real store. With 6d89d5c, that store never serves again after a restart.
