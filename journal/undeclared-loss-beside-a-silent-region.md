# Empty nodes founded a new cluster beside a silent region

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** The catalog and a majority of the regions started on empty disks without `--lost-nodes`, while the other region
was paused. The revoked initial root password worked, and the paused region's data was never used again.

**Cause.** A new cluster started with a majority of its regions, and that looks the same as their loss.

**Fix.** The exception is removed: a first start waits for the directories of all configured regions.

**Tests.** `empty_directories.undeclared_loss_beside_paused_directory` and
`an_empty_catalog_waits_for_an_unreachable_directory_after_an_undeclared_loss`. Two tests depended on the exception:

- `a_new_cluster_starts_with_a_majority_of_its_regions` asserted the bug. `a_new_cluster_starts_once_all_its_regions_answer`
  replaces it.
- `a_region_of_the_previous_cluster_is_not_used` now restores the region's old disks after the founding. Its assertions are
  unchanged.

**Cost.** A new cluster serves only once every configured region has started. To start with fewer, list only those, and use
`add-region` later.

**Limit.** A configuration that omits the surviving regions describes a new cluster, and founds one.
