# Requests failed with 133 during a restart of all stores

- **Found by** a model-run repetition of `test_restart_all_stores_with_one_bad_disk` under CPU load.
- **Symptom.** A transaction got 133, which no driver retries.
- **Cause.** A router takes a region for unreachable after 1.6 s without an answer, and the first store started later.
- **Fix.** A front holds new requests until its own region has been silent for 5 s.
- **Test.** `test_requests_outlast_a_slow_restart_of_all_stores`.
- **Cost.** If all stores of a front's region stay down, its first 133 comes 3.4 s later.
- **Not covered.** A front's revocation proof still ends after 8 s. The test that found this reached that limit too, by its own
  fault: `cluster restart` waits 3 s for each store that lacks a quorum. Tests now restart all stores with `restart_nodes`.
  That test keeps its intervals of 3 s in a cluster of three regions, where other directories renew the proof.
