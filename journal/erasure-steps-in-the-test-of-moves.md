# A test of moves waited exactly as long as the erasure takes

- **Found by** a model-run comparison of test durations. `test_write_pause_is_bounded_when_a_leader_fails[kill-store]` took either
  about 50 s or 93 s, and failed 1 of 26 times.
- **Symptom.** A timeout after 60 s while waiting until no copy is left. In 8 of 9 measured runs that wait took 60 s.
- **Cause.** Dropped data can need two erasure steps to leave `sizeBytes`. With the default deadline of 300 s, each waits 30 s.
- **Fix.** The test was wrong to expect that within 60 s. Its cluster now has `erasure_deadline_seconds=60`, so it also writes
  checkpoints more often. Its timeout, faults, load and assertions are unchanged.
- **Test.** The wait took 9 to 13 s in all 30 runs that reached it.
- **Cost.** None.
- **Not fixed.** One further run, with 11 clusters on 8 cores, failed earlier: a move was rolled back after its target had been busy for
  20 s. Stores had measured links as slow, so the pacing of writes during an outage is the suspected cause. With 5 clusters, 0 of 10 failed.
