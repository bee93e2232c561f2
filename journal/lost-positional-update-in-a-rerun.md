# A rerun lost an element's update in one of two `bulkSave()` calls

- **Found by** a model-run test of the recent fixes.
- **Symptom.** With Mongoose 7.8, a callback saved `history.set(0, x)` and then a `push()` of an outside document. After a conflict
  the commit lacked the first change.
- **Cause.** The [check of versions](rerun-with-a-replaced-array.md) registered a filter's `__v` only if the same update incremented
  it. A positional update filters without an increment, and `$push` increments without a filter.
- **Fix.** A front also registers the `__v` of a document's first positional update, if its filter has no other condition. A save
  whose statement matched nothing in its first attempt need not match in a rerun.
- **Test.** `tests/node/sessions.test.js`, and `later_saves.element_update_before_bulk_push` with Mongoose 7.8 as `MONGOOSE_PACKAGE`.
- **Cost.** One more hash for each such document.
- **Failed attempt.** The first build ignored whether the earlier attempt had matched. It refused a callback of Mongoose 6.13 that
  loads without the session, whose second `bulkSave()` has an outdated `__v` in every attempt.
