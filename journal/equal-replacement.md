# An equal replacement without `_id` reported no modification

- **Found by:** A model-run test of the drivers.
- **Symptom:** `replace_one({_id: 1}, {k: 10})` on `{_id: 1, k: 10}` had a `modified_count` of 0. MongoDB 7 reports 1.
- **Cause:** The comparison used the result, with `_id` added, instead of the replacement as it was sent.
- **Fix:** It uses the replacement, as it already did for pipelines.
- **Test:** `count_an_equal_replacement_as_modified_unless_its_bytes_are_equal`.
- **Cost:** Such a replacement is now a write.
