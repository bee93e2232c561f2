# An unaligned `raft_log.max_segment_bytes` stopped erasure, or was taken for corruption

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With a value such as 1,000,000, ext4 refused every segment of that size with `EINVAL`. The log stayed in one segment,
  which kept dropped data. On tmpfs a restart reported a corrupt log.
- **Cause.** Direct I/O needs multiples of 4,096 bytes, and the value was used as given. Where the write succeeded, the marker of
  the newest segment had the unaligned length, and the next start compared it with a length that was rounded down.
- **Fix.** The setting is rounded up to a multiple of 4,096. A marker's length is rounded down like that of the file.
- **Test.** `tests/test_sole_voter_disks.py`, `segment_sizes.sole_voter_with_unaligned_segments`,
  `segment_sizes.erasure_with_unaligned_segments`.
- **Cost.** A segment can be 4,095 bytes larger than the setting. No format changes.
