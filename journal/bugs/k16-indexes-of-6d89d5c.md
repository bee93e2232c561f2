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
- **Two further attempts,** both built at the adoption, which alone has the declaration, and run against `crates/query/tests/declared_collations.rs`:
  1. *Repair:* an index that declares no collation takes its collection's. 4 of 14 tests failed. In `widen_no_string_range_in_an_adoption`, the TTL then
     deleted a document that it had kept.
  2. *Refusal:* a partial TTL whose kept collation the collection lacks deletes nothing. 3 of 14 failed, each with due documents that no longer expire,
     although the manual of 0.4.0 promises that the index keeps its collation through later versions. Failing the adoption instead would not stop the TTL.

  Neither reaches a database that adopts no further version. `expire_only_what_the_declaration_matches_after_a_drop_under_release_6d89d5c` shows the bug.
