# The catalog waited for a snapshot load that only it could continue

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Of three regions, one was down, a new one had part of a snapshot, and the third lagged behind that snapshot. A
new catalog leader served nothing until the first returned.

**Cause.** The loading directory reported sequence 0 and did not count. The lagging one could not supply the remaining pages.

**Fix.** While no loss is evident, a directory also counts if its `highest_sequences` reach every reported position and the
catalog holds them (`is_load_covered`). After the load it would count too, and the catalog would copy nothing from it.

**Tests.** `first_pushes.snapshot_load_*` and `an_intact_catalog_continues_a_snapshot_load_that_no_directory_can`.
`a_catalog_behind_a_snapshot_load_waits_for_its_source` checks the limit of the rule.

**Cost.** None known.
