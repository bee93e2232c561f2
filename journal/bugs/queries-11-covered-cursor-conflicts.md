# A covered query with a second batch conflicted on other fields

- **Found by:** A model-run comparison of queries with MongoDB 7.0.
- **Symptom:** A transaction read 150 covered results, another client changed an unindexed field of the 121st, and the commit failed with
  112.
- **Cause:** Each later batch in a transaction read the documents, because the transaction's own writes may have outdated the entries of the
  cursor's snapshot.
- **Fix:** An entry that the transaction has not changed covers its document, and the filter is tested on that.
- **Test:** `test_covered_query_does_not_conflict_on_other_fields`.
- **Cost:** In a transaction that has written, such a batch reads each entry again instead of its document.
