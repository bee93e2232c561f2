# `$merge` matched `_id` under the query's collation

- **Found by:** A model-run comparison of queries with MongoDB 7.0.
- **Symptom:** A collated source merged the `_id`s `aB3` and `Ab3` into one document of a new target, and any later `$merge` failed with
  51183. The default mode also appended fields in another order than MongoDB, and stored a dotted name where MongoDB sets the path.
- **Cause:** The target was read with the source's scope, and every mode was a `$mergeObjects` pipeline.
- **Fix:** A match on `_id` uses the target's collation, and needs no index check without `on`. The modes run MongoDB's updates: `$set`,
  `$setOnInsert` and a replacement.
- **Test:** `test_merge_into_new_collection_keeps_distinct_ids`, `test_repeat_merge_from_collated_collection`,
  `test_merge_appends_fields_in_name_order`, and `listed/outputs.txt` with MongoDB's recorded replies.
- **Cost:** An inserted result now parses an update.
