# Two long reads delayed large commits and stopped TTL expiry

- **Found by** a model-run test of the promises on real processes.
- **Symptom.** Beside two slow `find`s of its database, the commit of a 1.2 MB transaction took 5.5 s, until a read ended.
  A query returned a document 4 s after its expiry, with 2,000 documents due.
- **Cause.** The jobs that encode a large commit, run a maintenance step or adopt a schema queued for the database's two
  query threads, behind clients' statements.
- **Fix.** These jobs share one extra thread per database (`start_extra_job`). It does not count toward the two, so a series
  of such jobs cannot starve statements. The job sets `blocks_commits`, so that a full thread pool admits it.
- **Tests.** `encode_large_commits_on_one_extra_thread_beside_long_reads`, `delete_expired_documents_beside_long_reads`, and
  the fault cases `large_commit_beside_reads` and `expiry_beside_reads`.
- **Cost.** A database whose two query threads are busy can use a third, outside the idle scheduling class.
- **Not covered.** Such a job still waits for statement memory. A client's own statement still queues for the two threads.
- **Second fix.** A model-run test of this fix found that a commit still waited beside exactly one long read in a full thread pool,
  because it took an ordinary slot. The extra thread is now used beside any running statement
  (`encode_a_large_commit_on_the_extra_thread_beside_one_long_read`).
