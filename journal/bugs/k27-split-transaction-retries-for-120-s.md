# A split transaction whose callback ignored errors was rerun for 120 s

- **Found by** earlier model-run tests.
- **Symptom.** A load balancer split each attempt's concurrent statements. `withTransaction` ran until its timeout.
- **Cause.** The fifth split gives a statement 117 without a label, but the callback caught that. The commit at the same front then found an
  aborted transaction, and got the usual labelled 251.
- **Fix.** The commit repeats the 117.
- **Test.** `test_caught_rejection_of_stopping_front_control`, and `test_commit_repeats_the_error_that_ends_the_reruns`.
- **Cost.** None.
