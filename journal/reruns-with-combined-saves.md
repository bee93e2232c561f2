# Reruns with several saves can still lose or double an array's change

- **Found by:** A model-run test of the rerun check, with about 8,000 random callbacks on four versions of Mongoose.
- **Symptom:** For a document from outside the callback, a rerun lost an edit before two pushes, lost a change after a save without
  changes, and doubled a `pop()` after an earlier one.
- **Cause:** A later `$push` hides that a `$set` has become one. Mongoose 7.8 and 8.24 send a save without changes as a `find`. Only
  an array's first replacement is compared.
- **Fix:** Not attempted.
- **Tests:** The expected failures of `tests/faults/combined_saves.py`.
