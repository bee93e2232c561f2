# A dropped index refused duplicates for a minute

- **Found by:** A model-run test of index builds.
- **Symptom:** A unique build timed out, the collection was emptied, and the index was created and dropped. It still refused duplicates.
- **Cause:** `createIndexes` on an empty collection defined the index without finishing its interrupted build.
- **Fix:** A collection that has a build takes the path of builds even if it is empty.
- **Tests:** `finish_an_interrupted_build_on_an_emptied_collection` and `build_lifetimes.drop_of_index_finished_on_empty_collection`.
- **Cost:** None.
