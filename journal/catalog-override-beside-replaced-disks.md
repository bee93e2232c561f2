# Refuted: `OverrideCatalog` together with `ReplaceCatalogDisks`

**Lead.** `scripts/simulate --seeds 80 --faults OverrideCatalog,ReplaceCatalogDisks` failed 7 seeds, all with "no recovery".
The simulator never draws both faults itself.

**Cause.** The faults overlap. One empties all catalog disks. The other, which has already chosen its survivor, destroys two of
the three nodes before the group forms again. In all 7 seeds the remaining node logs "the first start needs all configured
nodes", and names the other two.

**Verdict.** This is outside the promises: an override needs a survivor with data, and an empty catalog forms once all its
nodes run. The simulator restarts lost nodes only after its clients have finished, and those wait for the catalog. The 7 seeds
ended before their final checks.
