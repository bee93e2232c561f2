# A later statement overtook a large one

- **Found by** a model-run check of request histories.
- **Symptom.** A read missed the insert of 70 KB that its transaction had sent before it.
- **Cause.** A message above 64 KiB joined the queue of its session only after a job had parsed it.
- **Fix.** The front reads the session fields first, and the session's later requests wait for the job.
- **Test.** `keep_the_position_of_a_statement_that_a_job_parses`.
- **Cost.** A pass over the top-level fields of a large message.
- **Open.** On busy cores, `history.order_after_large_statement` failed in 2 of 15 runs, each in one of its 40 transactions.
  The cause is not traced, and no fix was tried. Possibly the front reads the second connection before the rest of the first.
