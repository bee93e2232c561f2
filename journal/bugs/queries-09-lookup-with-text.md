# `$lookup` ran its text search once per input document

- **Found by:** A model-run comparison of queries with MongoDB 7.0.
- **Symptom:** A pipeline with `$text` and no variables took over 6 s for 3,000 input documents.
- **Cause:** The cache of shared results had no place for text scores, so `$text` counted as varying.
- **Fix:** The cache keeps each document's score, as a sort does.
- **Test:** `test_lookup_without_variables_runs_once`, and `run_a_shared_text_search_once_and_keep_its_scores`. 1,840 random pipelines gave the same
  bytes or error code as the previous build.
- **Cost:** 32 bytes per cached document.
