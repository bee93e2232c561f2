# A changed index emitted `createIndexes` before `dropIndexes`

- **Found by:** A model-run test of regions and schemas.
- **Symptom:** A consumer that replayed the events by name lacked the index.
- **Cause:** The last step of a build published and captured the new index, and `define_collection` then captured the drop.
- **Fix:** Finished builds stay builds until `define_collection`, which captures one difference.
- **Test:** `test_index_events_of_a_changed_index`.
- **Cost:** None.
