# A rerun stored a push twice if one of its queries returned the document

- **Found by** a model-run test of the recent fixes.
- **Symptom.** A callback of Mongoose's `connection.transaction()` ran a query that returned an outside document, pushed to that
  document and saved it. After a conflict the commit stored the element twice. `doc.$inc()` in a versioned save was doubled too.
- **Cause.** The [check of doubled changes](doubled-changes-in-connection-transaction.md) exempted every document in the rerun's
  replies, although the saved object need not be the loaded one.
- **Fix.** The exemption is removed. A newly loaded object does not need it, because its save increments `__v` and does not set it.
- **Test.** `tests/node/sessions.test.js`, `second_attempts.push_after_read`.
- **Cost.** A correct rerun that reloads an outside object in place, with `doc.init()`, and saves another number of elements gets
  112 again, and writes nothing. `false_verdicts.rerun_with_reloaded_document` is an expected failure.
