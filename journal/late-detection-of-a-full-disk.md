# A write hung on a disk that had just filled
Model-run passes of `tests/test_full_disk.py` under CPU load found it. An insert waited for `request_timeout_ms` and got error 6
(unknown outcome) instead of 14031. Nothing was lost. 0e63468 does the same if its background threads are stopped.

**Cause.** A store learned of a full disk only from background jobs: the preparation of the next log segment, and the check of
free space. Their threads have a low priority. If they were late, writes used up the segment, and the next accepted entry failed
with ENOSPC. Such an entry can be neither committed nor refused.

**Fix.** While no spare is ready, the log write itself allocates headroom after its frame: half a segment, at most
4 × `min_segment_bytes`. If that fails, the store reports a full disk while its segment still has room. A follower's
acknowledgement carries the state of its disk after that write.

**Cost.** Near the end of a segment whose successor is late, the log writes as many zeros as data. There is no additional sync.

**Limit.** If a disk fills at once, accepted writes that exceed the headroom still wait, and end with an unknown outcome.

**Failed attempt.** Counting the headroom as capacity delayed the rotation, and so hid a shortened segment from its marker.

**Test.** `report_full_disk_before_an_entry_blocks_when_the_spare_segment_is_late`.
