# After a quorum override, the archive had erased and dropped databases again

- **Found by** a model-run test of the operator's tools.
- **Symptom.** The survivor had missed a drop or an erasure. With the catalog unreachable for some seconds after its start, `restoreDatabase` returned 8 of 8
  erased databases, and `undropDatabase` returned a dropped one without its last write. With a reachable catalog 150 ms away, 7 of 8 erased names got a new key.
- **Cause.** The new log started a stream for every copy that the survivor had. The directory had to confirm each name, but it had the same survivor, and so the same outdated routes.
- **Fix.** A round does not publish the stream of a copy that the shard has not compared with the catalog since the override. Until it has, the shard is `initializing`.
- **Rejected.** Stopping the scan at such a copy would let one unanswered check, as of a move to a silent region, keep all later databases out of the archive.
- **Test.** `tests/archive/test_overridden_shards.py`.
- **Cost.** One read of a record per stream that the scan of an overridden shard starts. The gap after an override lasts until the catalog answers, but no commit happens before that.
