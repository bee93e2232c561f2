# A harmless statement was banned after one leader crash

- **Found by** the project's promise check, and reproduced by a model-run test.
- **Symptom.** A read of 1 s got 11601 after an unrelated crash of its leader, and so did identical reads.
- **Cause.** A running time of 250 ms counted as evidence, although a statement that reports progress can be interrupted
  and delays no worker.
- **Fix.** Only 250 ms without a report of progress count, beside 64 MiB of memory and two crashed leaders.
- **Test.** `test_withhold_long_statement_only_after_two_leaders_die`.
- **Cost.** A long statement that crashes a store by other means reaches a second leader, as a short one does.
- **Second fix.** A harmless statement that held 64 MiB was still withheld. Memory now counts only above the share of the
  store's budget that large statements have, 256 MiB by default. The fault case `retries.large_read_after_leader_crash` shows it.
  `test_withhold_large_statement_after_its_leader_dies` demanded the opposite for 70 MB, and now runs with a share of 64 MiB.
- **Its cost.** On a machine with less memory than the budget, a statement that causes an out-of-memory kill reaches a second leader.
