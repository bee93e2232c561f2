# A store exited after a return to its former thread count

- **Found by:** A model-run check of the growth to more threads.
- **Symptom:** The last store of a region restarted with more threads, and at once with its former number. It exited with "start it with at least that many".
- **Cause:** A store learns the required count from its cached map, which is written up to a second after the growth. Placement can also grow the region
  just after the store has stopped, so no earlier write closes the window.
- **Fix:** If placement rejects the thread count, and the data directory shows that the store has run that many, the process executes itself again with
  the required count. A store that has received SIGTERM does not. Rejected: always running as many threads as the directory has seen, which would make a
  mistaken `--threads` permanent without any growth.
- **Test:** `test_former_thread_count_right_after_growth`, which now puts the earlier map back and so needs no race.
- **Cost:** That store recovers its data twice. The count is read from the text of the rejection, so no message changes. A new or emptied store still exits.
- **Lost signal.** A model-run test of this fix sent SIGTERM at random times, and the store kept running in 4 of 89 attempts. The handler had received the signal between
  the workers' failure and the restart. The store now restores the default action first, and then waits 250 ms for a signal that its handler has received.
  `test_sigterm_beside_the_restart_with_more_threads` repeats those attempts.
