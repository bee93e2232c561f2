# A preempted statement counted as hung

- **Found by** model-run repetitions of `test_withhold_long_statement_only_after_two_leaders_die` on busy CPUs: 1 of 25 failed.
- **Symptom.** A harmless read got 11601 after one unrelated crash of its leader.
- **Cause.** The 250 ms [without progress](ban-after-one-leader-crash.md) were elapsed time. They excluded a wait in
  `sched_yield`, but not a preemption between two yields.
- **Fix.** The worker reads the CPU clock of the job's thread.
- **Tests.** `exclude_a_preemption_from_the_run_time` and `read_the_cpu_time_of_a_job_from_another_thread`.
- **Cost.** One more system call per yield. A statement that blocks without using a CPU no longer counts as hung.
