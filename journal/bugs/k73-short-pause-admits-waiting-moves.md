# A follower's short pause admitted the moves that waited for its disk

- **Found by:** a run of `scripts/test` on 20 cores, in which `test_moves_wait_for_space_on_the_smallest_disk` failed.
- **Symptom:** All moves had finished where they should wait for space. A pause of 2.5 s gives the same failure on 0.4.0.
- **Cause:** The product was wrong, not the test. A follower that had reported low space stopped counting after 750 ms of silence, which a
  lack of CPU time can cause, and 36 MB move in less than that.
- **Fix:** Its report holds until it is suspended. **Open:** a follower that falls silent before it reports low space, or for over 6 s, can
  still be filled.
- **Test:** `stop_moves_before_they_use_the_measured_space_of_any_replica`. On real processes, the test with the pause passed once and
  failed once with the fix, at a load of 60 on 32 cores. A new leader does not know the report either. `test_moves_onto_paused_follower`
  stays an expected failure.
- A [later fix](k73-wave-after-restart.md) closed those cases.
- **Cost:** Moves and restores wait up to 6 s longer after the failure of a nearly full store.
