# A crashed leader was not counted on saturated CPUs

- **Found by** a model-run test suite on a busy machine.
- **Symptom.** A statement that two crashed leaders had held reached a third one. With 9 spinning processes on 3 CPUs, both
  `test_withhold_*` tests of `test_activity.py` failed in 5 of 5 runs. One of them waited for the killed store's exit,
  and so missed the rejection period of 5 s.
- **Cause.** The last thread of a killed process closes its sockets. Every node had a thread of the idle scheduling class,
  and the exit took up to 14 s. The followers elected a leader first, and a front counted only a reset that preceded its resend.
- **Fix.** A thread of the idle class starts with a job, which it gets only while the CPUs have spare time, and exits after
  100 ms without one. A reset within 1 s of the resend counts too. If that convicts the statement, the front cancels it.
- **Tests.** `keep_no_idle_class_thread_without_a_job` and `count_a_crash_whose_reset_arrives_after_the_election`. The two
  unchanged tests then passed in 10 of 10 runs under the same load.
- **Cost.** A statement that needs a query thread after a pause of 100 ms starts one.
- **Remaining.** If the CPUs become saturated while a statement runs in the idle class, a crash can still take seconds to
  show. It then looks like a silent machine, which is not counted. A transaction's later statement gets the new leader's
  abort at once, so it misses any late reset.
