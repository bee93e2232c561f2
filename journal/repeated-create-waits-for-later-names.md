# A repeated `createDatabase` waited for unrelated names

**Found by** a model-run test of the fix in [names-in-a-loading-region.md](names-in-a-loading-region.md).

**Symptom.** With two regions, of which the second was full or had just paused, repeating the create of one of its databases
failed with 262 after 30 s.

**Cause.** The reply waited until the home's directory held the whole names feed, and the majority no longer counted.

**Fix.** If the home's directory holds the creation and the majority is ahead of it, the reply waits for the majority. Always
waiting for the majority would block the command during an outage of the first region.

**Tests.** `directory_waits.repeated_create_in_paused_region`, and the two tests `a_repeated_create_*` in
`region_addition_tests.rs`.

**Limit,** from the code. After a catalog election the creation's position is only bounded by the start of the new history. If
the home's directory has not reached that, the command still fails with 262.
