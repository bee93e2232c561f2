# Requests failed with 133 during a restart of all stores

- **Found by** a model-run repetition of `test_restart_all_stores_with_one_bad_disk` under CPU load.
- **Symptom.** A transaction got 133, which no driver retries.
- **Cause.** A router takes a region for unreachable after 1.6 s without an answer, and the first store started later.
- **Fix.** A front holds new requests until its own region has been silent for 5 s.
- **Test.** `test_requests_outlast_a_slow_restart_of_all_stores`.
- **Cost.** If all stores of a front's region stay down, its first 133 comes 3.4 s later.
- **Not covered.** A front's revocation proof still ends after 8 s, and the front must then refuse new requests with 133.
- **Waiting requests.** `cluster restart` waits 3 s for each store that lacks a quorum, so in a single region the last store starts
  over 6 s after the kill, and on a busy machine the proof expires. Since 585ff23 that also ended the calls that were waiting. A
  model-run review found it: under CPU load the test failed 4 of 8 times, and 0 of 14 on 6d89d5c. Such a call waits again. It is
  [not resent](resend-without-revocation-proof.md), and its result is not revealed, without a proof
  (`complete_a_waiting_write_after_the_proof_has_expired_and_returned`). On a cut-off front it can wait for `request_timeout_ms`,
  and, as in 6d89d5c, a slow write that was forwarded before a revocation can still apply. Under heavier load, the test failed 6 of 8
  times without this fix, and 0 of 8 with it.
- **`test_full_disk.py`** sends new requests after such a restart, so it was wrong to allow no error. `StoreOutage` repeats a request only
  after error 133, and only from 7.5 s after the kill until 5 s after the last start.
- **Wrong guesses.** The failure of `test_restart_all_stores_with_one_bad_disk` was twice taken for the test's own error. Shorter
  intervals let a proof of 5 s pass, and an allowance for 133 hid the regression. The test is again that of 6d89d5c.
