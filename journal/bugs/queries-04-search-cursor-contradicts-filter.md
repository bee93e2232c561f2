# A transaction's search cursor returned documents that contradict its filter

- **Found by:** A model-run comparison of queries with MongoDB 7.0.
- **Symptom:** After the transaction had changed them, a `$near` or `$text` cursor returned 49 of 150 documents that no longer matched.
- **Cause:** These plans are lists of document keys, and a resumed scan tested the filter again only for secondary ranges.
- **Fix:** A search that is resumed in a transaction evaluates the filter, the distance and the score on each fetched document.
- **Test:** `test_transaction_cursor_returns_only_matches`.
- **Cost:** Later batches of a text search in a transaction tokenize their documents.
