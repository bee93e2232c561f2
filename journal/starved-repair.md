# A starved repair held a database's commits for seconds

- **Found by:** The promise check at 70% of saturation on 6 cores, with 5 replicas and seed 31, which a model ran.
- **Symptom:** Twice, the writes of one database in a region without a fault waited, for 1.4 and 2.5 s. Its reads continued.
- **Cause:** The slow-request log shows a commit that spent that time in execution, although a repair has 20 ms of CPU time.
  A repair's job could run in the idle scheduling class, which a busy CPU starves for up to 3 s before the job restarts, while
  the database's other commits waited for it. The thread's class was inferred from the code, not observed.
- **Fix:** A job that holds its database's write priority never runs in the idle class.
- **Test:** `let_no_job_that_blocks_commits_wait_for_an_idle_cpu`.
- **Cost:** Such a job takes up to a quarter of a CPU that it shares with a worker.
