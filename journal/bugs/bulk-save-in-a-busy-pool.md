# A reset still lost a first bulk save if the read's connection was busy

- **Found by** a model-run test of the [open mark](bulk-save-after-a-network-error.md). A part stays open.
- **Symptom.** Another request held the read's connection while a reset dropped the bulk save. The rerun committed without that save.
- **Cause.** An abort replaced the open mark unless the read's connection had closed. A driver closes a busy connection only at its next checkin.
- **Fix.** A network error clears the pool, so the abort after it uses a new connection. An abort now replaces the mark only if its connection predates
  the read's reply or a later checkout of the read's connection, and no write is in progress. That covers a reset that the front does not see, and the
  lost reply of a labelled error.
- **Numbers.** Each is one run of 4 or 8 s. Beanie saved documents from outside with a `BulkWriter`, and a proxy reset one update in ten.

  | Case | Before | Now |
  | --- | --- | --- |
  | Beanie, lost saves | 8 of 407 | 0 of 458 |
  | The same with `waitQueueTimeoutMS=30` and 5 connections | 23 of 249 | 7 of 213 |
  | Beanie reuses a session after its own abort of a read, in a growing pool: refusals | 0 of 2,850 | 12 of 2,832 |
  | The same with Mongoose, without and with pauses of up to 300 ms | 0 of 2,435, 0 of 747 | 0 of 9,527, 16 of 787 |
  | With those pauses and `maxIdleTimeMS=100` | 83 of 751 | 112 of 888 |

- **Cost.** Those refusals, without any fault. The open mark also refuses the reuse if a Node.js callback throws during its first read, because that
  driver then sends no abort.
- **Open.** A failure that keeps the pool leaves no trace: a timeout of the pool or of another connection's socket, or a failed handshake. So the rule
  is no proof. The sound one lets no abort replace the mark, and deletes `pool_generation.rs`. It refuses every reuse after a read-only abort, which
  release 0.4.0 permits, so it applies only to [applications with bulk saves](bulk-save-after-a-driver-timeout.md).
- **Tests.** `test_reset_at_first_bulk_save_in_a_busy_pool`, `abort_after_unseen_close`, and the front's `open_marks`.
  `test_beanie_wait_queue_timeout_at_first_bulk_save` is an expected failure.
