# The test of a full follower failed when the follower became the leader

- **Found by** a model-run repetition of the tests under CPU load: 1 failure in 22 runs.
- **Symptom.** An insert of `test_full_follower_recovers_after_a_drop` got 14031.
- **Cause.** The test assumed that the store on the small disk never leads the database's shard. A checkpoint frees space on the
  full store, balancing then gives it arbitrary shards, and its disk fills again. It refuses their writes until it has transferred
  them, as [documented](../docs/recovery.md). Fast inserts usually fill the disk before the balancing.
- **Fix.** The test was wrong. It now repeats an insert after 14031 only if the store's log shows that it led the shard during that
  call, and for at most 10 s. A refusal while it is a follower still fails the test. The data and the later checks are unchanged.
- **Test.** With a delay of 0.25 s before each insert, the former test failed 2 of 2 times, and its replacement 0 of 2.
- **Cost.** None.
- **Not tried.** Withholding leadership from a recently full store would also delay the transfers to it from other full stores.
