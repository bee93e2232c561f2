# A timeout of the driver lost a bulk save that was the first write

- **Found by** a model-run test of the [open mark](bulk-save-after-a-network-error.md). A part stays open.
- **Symptom.** With `waitQueueTimeoutMS`, Beanie's rerun committed without the save of a document from outside: 7 of 213 times.
- **Cause.** The driver keeps its pool after that timeout, so its abort equals the application's own, which replaces the open mark.
- **Fix.** A front records each user and `appName` that has sent a bulk update by `_id` in a mapper's transaction. No abort of such an
  application replaces the mark. Beanie's `BulkWriter` has `bypassDocumentValidation`, and Node.js 7.10 sends only bulk writes as a
  document sequence. With older drivers, a command counts from two updates on.
- **Why the [inference from connections](bulk-save-in-a-busy-pool.md) stays.** The fact cannot exist before an application's first
  bulk save on a front, nor for a bulk save of inserts, or of one document with an older driver. `test_reset_at_first_bulk_save` is such
  a first save: without the inference, it and both cases of `test_reset_at_first_bulk_save_in_a_busy_pool` lost their saves again. The inference only adds refusals, and permits nothing that the fact forbids.
- **Open.** Those same saves are lost after a failure that keeps the pool. No rule closes that while a program without bulk saves may
  reuse its session after a read-only abort: until its first bulk save arrives, the application has sent exactly that program's requests.
  The record is in memory, so each start of a front has a first save, and a collision in its 65,536 slots can evict an application.
- **Open: the first statement.** After its network error the rerun has no `afterClusterTime`, and differs from a new session object only
  in an unused `txnNumber`, which an empty transaction leaves in a pooled `lsid` too. Node.js 7.10 sends no abort. PyMongo does, but
  to any front and without the session's time, and the same abort follows a labelled conflict of a first statement. A mark on it would
  refuse those reruns.
- **Tests.** `test_beanie_wait_queue_timeout_at_later_bulk_save`, `test_only_an_application_with_bulk_saves_loses_its_session_at_an_abort`.
  `test_beanie_wait_queue_timeout_at_first_bulk_save` is an expected failure.
- **Cost.** An application with bulk updates by `_id` gets 112 when it reuses a session object after a read-only abort, unless it opts out.
- **Review by a second model.** The argument holds for an application's very first bulk save, because 0.4.0 permits the reuse that a fix must refuse. It does not
  hold for a later one on another or a restarted front: replicating the record of applications is left to try.
