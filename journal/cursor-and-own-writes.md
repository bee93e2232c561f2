# A cursor in a transaction repeated or skipped documents

- **Found by** model-run tests of the transactions and the drivers.
- **Symptom.** A loop that raised the indexed price of each result got 251 results for 150 documents. Lowering the price of a
  later document skipped it.
- **Cause.** `getMore` resumed its index scan over the transaction's current writes, in which entries had crossed its position.
- **Fix.** While a cursor is open, the write set keeps the index entries that later statements replace. The cursor scans the
  entries of its opening, fetches the current documents, and tests the filter again. Remembering the returned documents was
  rejected: it prevents no skip, and limits a cursor to about a million results.
- **Test.** `tests/test_own_writes.py`.
- **Cost.** About 150 bytes of the transaction's memory per index entry written beside an open cursor. A cursor on a secondary
  index no longer returns documents that its transaction inserts after opening it.
