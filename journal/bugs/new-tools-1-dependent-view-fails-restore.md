# A changed view made every later backup unrestorable

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** A view's source view got a collation or a first stage. The backup succeeded, and its restore failed without any document.
- **Cause:** A change was checked only toward its sources, and `restoreCollection` applied that check to stored definitions, in name order.
- **Fix:** A restore checks neither the chain nor the pipeline of a view. As in MongoDB, a change that would give a dependent view another
  collation or too long a chain is refused, so dumps stay restorable too. A new first stage is still accepted, as it is there.
- **Test:** `test_dependent_views.py`, `restore_views_that_a_change_of_their_source_has_made_unreadable`, `listed/views.txt`.
- **Cost:** Defining a view resolves the chain of every view.
