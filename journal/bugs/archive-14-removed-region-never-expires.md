# A removed region's archive never expired

**Found by.** A model-run test of the backup tools.

**Symptom.** A moved database's key remained long after the retention.

**Cause.** Only the region's own first shard ran the expiry.

**Fix.** Every remaining region with the master key runs it. The region may not have uploaded a stream's end, and its head can be much older
than the drops, so an open log gets the object `orphaned` with the time of the first pass, and expires one retention later. Rejected:
counting from the head's watermark, which would delete a lost region's archive at its removal.

**Test.** `tests/archive/test_leftover_objects.py`.

**Cost.** Each region lists the removed archives, until `--no-archive` names them. A removed region's archive is empty after one retention.
