# A catalog on disks from before `add-region` revived a password

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** The catalog started on such disks, the first region was created again, and the added one was paused. A revoked
password worked.

**Cause.** An empty directory counts once all regions have reported, and the stored topology listed only that one.

**Fix.** "All regions" also covers those that only the leader's configuration lists. The catalog cannot address such a region,
but the empty directory copies from it when it returns, and the catalog recovers from that copy.

**Tests.** `empty_directories.catalog_copy_without_added_region`,
`a_catalog_on_old_disks_waits_for_a_region_that_only_its_configuration_lists` and
`a_catalog_on_old_disks_serves_once_its_configuration_omits_the_lost_region`.

**Cost.** If the majority depends on an empty directory and the extra region has no data, the catalog waits until its nodes
restart with a configuration that omits the region.

**Limit.** If the configuration is as old as the disks, nothing shows that the region exists.
