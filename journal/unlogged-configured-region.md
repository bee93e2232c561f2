# The catalog did not log a region that only its configuration lists

**Found by** a model-run test of the fix in [catalog-disks-from-before-add-region.md](catalog-disks-from-before-add-region.md).

**Symptom.** The configuration listed a second region before `add-region`, and the only region was created again. The intact
catalog served nothing after its restart, and logged `awaited_regions=[]`.

**Cause.** The catalog waits for every configured region, but the log listed only those of the stored topology.

**Fix.** `awaited_regions` includes the regions that only the configuration lists.

**Test.** `awaited_regions_include_those_that_only_the_configuration_lists`.

**Open bug.** The wait remains, and `directory_waits.recreation_before_add_region` shows it. The catalog's disks, its
configuration and the reports equal those of a catalog on disks from before `add-region`, which would revive passwords if it
served. Restarting the catalog nodes without that region in the configuration ends the wait.
