# A failed thread start ended the node

- **Found by** a model-run review of the code.
- **Symptom.** A panic when a job pool could not grow. It was shown in a unit test, not on a cluster.
- **Cause.** Pools start threads on demand, and took a failure for a bug.
- **Fix.** Each pool starts one thread with the node. If another cannot start, the job waits for an existing one.
- **Test.** `run_all_jobs_although_no_further_thread_starts`.
- **Cost.** A few idle threads.
