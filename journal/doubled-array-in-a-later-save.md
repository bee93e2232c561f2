# A rerun doubled `pop()` or `unshift()` in a document's second save

- **Found by** a model-run test of the recent fixes.
- **Symptom.** A callback of `connection.transaction()` in Mongoose 9.15 saved a scalar of an outside document, called `pop()` and
  saved again. After a conflict the commit removed two elements.
- **Cause.** The [comparison of lengths](rerun-with-a-replaced-array.md) applied only to a save that sets `__v`. Only a rerun's first
  save does that, and later ones increment it.
- **Fix.** Once a rerun has set a document's `__v`, the first replacement of each of its arrays is compared, unless the rerun has
  loaded the document. A callback may set `__v` itself, so the first attempt that does so registers it, and that document's
  replacements are not compared. That also ends the refusal of such a callback that loads its document.
- **Test.** `tests/node/sessions.test.js`, `later_saves.pop_in_second_save`.
- **Cost.** One more hash for a document whose `__v` a callback sets. A correct rerun gets 112 if a later save assigns an array of
  another length to an outside document. The same commands come from a callback that loads without the session, sets `__v` only in
  its rerun, and then replaces an array by one of another length.
- **Open.** A later save of an outside document that a query of the rerun also returns, and any replacement in an outside document
  whose `__v` the callback sets. A callback that loads its document can send the same commands, and must not be refused.
  `later_saves.pop_in_second_save_after_read` is an expected failure.
