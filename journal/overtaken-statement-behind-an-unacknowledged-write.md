# A statement behind a write with `w: 0` was overtaken

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** With Node.js and no fault, two concurrent updates of a transaction ran in reverse in 14 of 50 transactions.
- **Cause.** A driver reuses a connection as soon as it has sent a write with `w: 0`. The front examined the next message only
  after that write, so until then the statement had no position in its session's order.
- **Fix.** The front reads ahead behind such writes, under the usual memory limits, and a statement takes its position once it
  is read. If it starts within a read, its time is that of the read's last segment, because the first one belongs to the write.
  The writes that were read ahead still run if the client disconnects.
- **Test.** `test_statements_behind_unacknowledged_writes_run_in_arrival_order`,
  `test_unacknowledged_writes_run_after_a_disconnect`, `order_limits.order_behind_unacknowledged_write`.
- **Cost.** Except with Rust and synchronous PyMongo: one more copy of each read, and up to 64 KiB more charged input per
  connection. A session's later requests wait for the writes that precede its statement on that connection.
- **Still open.** A statement behind more than 64 KiB of such writes that have not started has no position until they fit
  (`order_limits.order_behind_unacknowledged_backlog`). Three designs were rejected without an implementation:
  - Reading further removes TCP's flow control, the only one that these writes have, and at the memory limit drops them.
  - Treating the unread input as a statement of any session makes all of the user's transactions wait for each backlog. It
    also deadlocks if a write in the backlog waits for one of them.
  - Aborting once the late statement is read comes too late for a commit that has overtaken it, and recurs in each rerun.
