# A deleted value stayed in a stored schema error

- **Found by** model-run tests of recorded requests and of the operator's tools.
- **Symptom.** Two documents violated a schema's new unique index. After their deletion and `compact`, the duplicate value
  stayed in the files of an idle database and in `schemaError`. The sweep did not remove it either.
- **Cause.** The row with the adopted version holds the whole E11000 message, and only another attempt replaced it.
- **Fix.** The commit of `compact` or of the sweep cuts the values from that message, and from a failure that is not stored
  yet. The row's format is unchanged, so this covers the rows of earlier releases.
- **Test.** `erase_the_duplicate_value_of_a_stored_failure`, `erase_the_duplicate_value_after_each_step_of_an_adoption`,
  `report_a_remaining_duplicate_value_again_after_compact`; the fault case `erased_values.erasure_after_failed_adoption`.
- **Cost.** After `compact` or a sweep, `schemaError` names only the collection and the index until the next attempt, even
  if the duplicates still exist.
- **Refuted lead.** By their source, the other errors of a build, such as parallel arrays or a long key, quote no value.
