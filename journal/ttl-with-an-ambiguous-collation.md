# After `drop`, a TTL deleted documents that the adopted or the newest version keeps

- **Found by:** A model-run test of the [fix of unknown collation origins](unknown-collation-origin.md).
- **Symptom:** An unadopted version added or removed a partial TTL index's own collation, equal to its collection's. After `drop`, the TTL
  deleted 100 of 100 documents that one of the two versions keeps.
- **Cause:** Both versions give the same index until the collection's collation changes, so the failed adoption had not suspended it.
  `drop` then followed one of them.
- **Fix:** While a version is unadopted, `drop` and `create` suspend each declared TTL that had the collection's collation, unless all that it
  deletes matches under both the old and the new collation. Unlike [the first attempt](drop-beside-an-unadopted-collation.md), this refuses nothing.
- **Tests:** `suspend_a_ttl_whose_collation_is_ambiguous_after_a_drop_until_an_adoption` and the two tests after it, and in `unadopted_collations`
  the fault cases `early_collation_*` and `ttl_after_drop_with_pending_*`.
- **Cost:** Such a TTL deletes nothing until an adoption succeeds, also if the unadopted version does not change it.
- **Later:** A backup [did not record the suspension](backup-of-a-ttl-suspended-for-its-collation.md).
- **Open:** A unique index cannot be suspended, so `mongorestore` can still skip documents under one with
  a string range. Either collation refuses some valid dump, and an error stops the tool after it has emptied other collections, as in the
  first attempt. Three expected failures in `crates/query/tests/declared_collations.rs` show it.
  The tool now [fails after the documents](dump-refused-under-another-collation.md).
