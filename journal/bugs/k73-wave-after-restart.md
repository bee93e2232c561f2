# A wave of moves takes a restarted store down to its reserve

- **Found by** `test_moves_wait_for_space_on_the_smallest_disk`, after the [fix of short pauses](k73-short-pause-admits-waiting-moves.md).
- **Symptom.** The store logs that its disk is full about 2 s after the moves start. With 12 concurrent runs on an idle machine, the test
  failed in 11 of 24 runs, and in 6 of 12 with 0.4.0.
- **Wrong guess.** Saturated CPUs were blamed, and the test was marked `exclusive`. It then failed alone on an idle machine.
- **Cause.** Unknown. In that run, the store took over three leaderships between the start of the moves and the failure.
- **Open.** The test is an expected failure that may pass. The restore test beside it keeps the same assertion.
