# `required` images failed on events that `$and` or `$or` excluded

**Found by.** A model-run test of the fix for required images.

**Symptom.** 47 for an update of a collection that the filter excluded inside `$and` or `$or`. MongoDB 7.0 skips that event.

**Cause.** The early filter discarded a whole top-level condition that named the image.

**Fix.** It descends into `$and` and `$or`, and treats only the conditions on the image as true. `$nor` and `$expr` are discarded whole.

**Test.** `tests/streams/test_nested_image_filters.py`.

**Cost.** None.
