# The removal of a full log segment went unnoticed

- **Found by:** Repeated runs of `test_commits_survive_the_removal_of_a_running_log`, which failed in 2 of about 140.
- **Symptom:** A sole voter acknowledged further commits after its log files were removed, and never became ready after its restart.
- **Cause:** A write checked only the link of its own file. If the removed segment was full, the next write went to a new one, so the log never wrote the
  removed ones again. The failed runs logged no such rewrite. A test of the crate shows this sequence, but the runs on real processes were not traced.
- **Fix:** A segment's first write also checks its predecessor. Rejected: restoring all segments at each rotation, which could bring back one that a
  concurrent truncation has removed.
- **Test:** `keep_entries_after_the_removal_of_a_full_segment` in the replication crate.
- **Cost:** One `fstat` per segment.
