# A network error after an `updateMany` lost or doubled a mapper's save

- **Found by** a model-run test of the fixes of sessions and drivers.
- **Symptom.** After an acknowledged `updateMany`, a reset at the next save let Mongoose rerun. A `bulkSave` was lost, and an increment
  counted twice. 0.4.0 refused the rerun.
- **Cause.** The [fix of aborts](clients-02-abort-removes-the-mark.md) gave a write without `_id` only a rerun mark, since it saves no
  document. That proves nothing about the next request, which no front receives.
- **Fix.** Every acknowledged write sets the write mark again, and the exception is deleted.
- **Test.** `test_reset_at_bulk_save_after_update_many`, `test_reset_at_increment_after_update_many`. Cases of `test_rerun_guard.py`
  that required a session's reuse after the abort of an `update_many` now require its refusal.
- **Cost.** That reuse, unless the client opts out.
