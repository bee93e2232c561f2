# A harmless statement was banned after one leader crash

- **Found by** the project's promise check, and reproduced by a model-run test.
- **Symptom.** A read of 1 s got 11601 after an unrelated crash of its leader, and so did identical reads.
- **Cause.** A running time of 250 ms counted as evidence, although a statement that reports progress can be interrupted
  and delays no worker.
- **Fix.** Only 250 ms without a report of progress count, beside 64 MiB of memory and two crashed leaders.
- **Test.** `test_withhold_long_statement_only_after_two_leaders_die`.
- **Cost.** A long statement that crashes a store by other means reaches a second leader, as a short one does.
- **Not covered.** A harmless statement that holds 64 MiB is still withheld: a front cannot tell its leader's death from
  an out-of-memory kill.
