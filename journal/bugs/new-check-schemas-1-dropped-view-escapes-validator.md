# Writes escaped a validator after the drop of a view

- **Found by:** A model-run test of the fixes of schemas and queries.
- **Symptom:** A version had failed for a view with a declared name. After `drop` of the view, invalid documents were stored for 5 s, until
  the next attempt.
- **Cause:** The [fix for views](regions-02-view-stops-all-writes.md) stored no validator for the name of a view.
- **Fix:** The view's record stores it, so `drop` leaves a declared collection in the same commit. Listings and `collMod` of the view ignore
  it.
- **Test:** `test_validator_applies_after_the_drop_of_a_view`, `validate_the_collection_that_replaces_a_view_with_a_declared_name`.
- **Cost:** After that `drop`, the name cannot become a view again. After a rollback, 0.4.0 lists the validator among the view's options.
