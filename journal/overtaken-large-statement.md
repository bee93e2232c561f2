# A later statement overtook a large one

- **Found by** a model-run check of request histories.
- **Symptom.** A read missed the insert of 70 KB that its transaction had sent before it.
- **Cause.** A message above 64 KiB joined the queue of its session only after a job had parsed it.
- **Fix.** The front reads the session fields first, and the session's later requests wait for the job.
- **Second cause.** The case still failed in 2 of 15 runs on busy cores. The order was that of the workers' reads, so a
  descheduled worker, or a message that took several reads, was overtaken. A paused front shows that for any size.
- **Second fix.** The order is that of the kernel's receive timestamps. A request waits until every worker has polled its
  sockets, and for its user's earlier messages whose remainder the kernel holds.
- **Test.** `tests/test_statement_order.py`, `keep_the_position_of_a_statement_that_a_job_parses`.
- **Cost.** Except with Rust and synchronous PyMongo: a system call per read, and for each request of a transaction a wait of
  at least 0.2 ms and a wake-up of the front's idle workers.
