# A repeated `add-region` with a corrected store name succeeded without effect

**Found.** A model-run test of the operator's procedures. The region's stores still waited for the misspelled name.

**Cause.** A repetition succeeded if any one of its stores was known.

**Fix.** While the region has not answered, a repetition that omits a known store fails, and names that store and
`--lost-nodes`. Replacing the list was rejected: the catalog cannot tell a region that has never run from one that is down.

**Test.** `a_repetition_without_a_store_for_which_the_region_would_wait_fails` in `crates/catalog`.

**Cost.** None.
