# A rerun doubled a push to an array inside a replaced array

- **Found by** a model-run test of the recent fixes.
- **Symptom.** With `order.items.push()` before `connection.transaction()` and `order.items[0].notes.push(x)` inside it, Mongoose
  9.15 stored `x` twice after a conflict.
- **Cause.** Mongoose sends both as a `$set` of `items`. The [check](rerun-with-a-replaced-array.md) compared only that array's length.
- **Fix.** It compares a hash of the lengths of all arrays in the value. A sum would miss an element that moves between them.
- **Test.** `tests/node/sessions.test.js`, `later_saves.push_to_nested_array`.
- **Cost.** A front traverses a replaced array once. A correct rerun gets 112 if it assigns a nested array of another length to an
  outside document.
