# An index that 6d89d5c had damaged omitted documents

- **Found by:** An earlier model-run test of upgrades.
- **Symptom:** The check reported the index, but queries kept using it. Separately, an index keeps the collation of a collection that
  6d89d5c dropped.
- **Cause:** The planner did not know the state of the check.
- **Fix:** No plan chooses a secondary index until the check has passed, and the database's first statement starts it. After a failure, a
  hint gets error 20 with the procedure. A hint during the check still uses its index. The kept collation is unchanged: such a TTL deletes
  exactly what it would delete had the `drop` run under this release, and `listIndexes` shows its collation. The stored bytes equal those of
  an index whose declared collation a later version omitted, where the simple one can delete more, as with `{$lt: "b"}`. Two attempts to
  correct it [lost documents](../schemas/bugs.md). A version with `collation: {locale: "simple"}` removes it.
- **Rejected:** Expiring only the documents that match under both collations would lose none in either history. But a database stores no
  declaration, so it can recognize the state only when it adopts another version, which can name the simple collation itself. And in the
  other history, documents that the listed index covers would silently stop expiring, although 0.4.0's manual promises that the collation stays.
- **Test:** `omit_no_document_that_an_index_lacks`.
- **Cost:** A database of 0.1.0 or 6d89d5c scans its collections during its check, and a damaged one until its restore.
