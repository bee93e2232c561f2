# A database's commits waited for its long reads

- **Found by** a model-run review of the job queue, and then reproduced on real processes with the default thread settings.
- **Symptom.** On saturated CPUs, 8 databases of one store ran 2 long reads each. A commit that needed a repair took 11.5 s, until
  the reads ended, and an insert into another collection of that database took 11.3 s. With 7 databases they took 0.03 s at most.
- **Cause.** The database's scheduler starts a job with the write priority at once, but the thread pool counted it among the
  database's other jobs. Beyond `query_threads` the pool admitted only databases without a running job.
- **Fix.** The pool counts jobs that block commits separately, and admits them up to its maximum of 8 times `query_threads`.
  The same commit and insert then took 0.03 and 0.01 s.
- **Tests.** `run_a_job_that_blocks_commits_while_its_database_fills_the_query_pool`, which also fails if the job goes to the
  idle class on CPUs with spare time, and `admit_jobs_that_block_commits_up_to_max_count`.
- **Cost.** Up to two more query threads for a database. The store's maximum is unchanged.
- **Not covered.** At that maximum the job still waits for a thread.
