# One damaged object stopped a whole region's restore

**Found by.** A model-run test of suspected bugs.

**Symptom.** With a flipped bit in `catalog` or in one shard's `head`, it restored 0 of 12 databases.

**Cause.** The reader failed at the first damaged object of any log.

**Fix.** It reports the object, and fails only the databases of that log. A damaged `closed` marker counts as present.

**Test.** `test_region_restore_beside_a_damaged_object`.

**Cost.** None.
