# A full disk at a sync counted as damage

**Found by.** A model-run test of suspected bugs.

**Symptom.** ENOSPC from the sync after a hole marked all three replicas as damaged, and the shard stopped until a restart.

**Cause.** Three syncs turned any error into `Corrupt`: after a hole, after the rename of a manifest, and after that of a received segment.

**Fix.** `StorageError::from_sync_error` makes a full disk retryable, and each retry repeats the write, not only the sync. The ranges are
erased again: a full disk keeps the earlier block, which has the live bytes too, and block checksums would still detect a loss. The received
segment is deleted. The files of an unconfirmed manifest stay until a later manifest is durable, because a restart may find either.

**Test.** `tests/disks/test_full_disk_syncs.py`, for the hole. No test injects the error into the two directory syncs alone.

**Cost.** None.
