# Requests failed with 133 during a restart of all stores

- **Found by** a model-run repetition of `test_restart_all_stores_with_one_bad_disk` under CPU load.
- **Symptom.** A transaction got 133, which no driver retries.
- **Cause.** A router takes a region for unreachable after 1.6 s without an answer, and the first store started later.
- **Fix.** A front holds new requests until its own region has been silent for 5 s.
- **Test.** `test_requests_outlast_a_slow_restart_of_all_stores`.
- **Cost.** If all stores of a front's region stay down, its first 133 comes 3.4 s later.
- **Not covered.** A front's revocation proof still ends after 8 s, and the front must then refuse requests with 133.
- **The test's own error.** `cluster restart` waits 3 s for each store that lacks a quorum, and a shard whose replicas have all
  restarted needs all of them. So in a single region the last store starts over 6 s after the kill, and on a busy machine the
  proof expires. The test allowed no error at all, and neither did `test_full_disk.py`.
- **Its replacement.** Both tests restart the stores sequentially, as in 6d89d5c. `StoreOutage` repeats a request only after
  error 133, and only from 7.5 s after the kill until 5 s after the last start. The checks of the data are unchanged, so they
  find a refused write that was applied. Two further variants allow no error: intervals of 1.5 s, and of 3 s in three regions.
- **Failed attempt.** Shorter intervals and concurrent restarts alone were weaker. With intervals of 1.5 s a proof of 5 s
  passed, and with concurrent restarts a proof of 5.5 s that is never renewed after its expiry. The sequential restarts fail.
- **Open.** If the proof expires and returns while a request waits, the message of its 133 wrongly names `request_timeout_ms`.
