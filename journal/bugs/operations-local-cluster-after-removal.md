# A local cluster failed after the removal of a region

**Found by.** A model-run test of the operator's tools.

**Symptom.** `--dir` failed after the removal of the first region. After a removal beside a dead catalog node, `cluster start` did not serve again.

**Cause.** `--dir` took the region of the first node. The launcher omitted the removed region's catalog node, which was still a voter.

**Fix.** `--dir` takes the first remaining region. The launcher starts such a catalog node until `describeCatalog` has shown that it has left the group.

**Test.** `test_dir_option_after_removal_of_first_region` and `test_start_after_removal_beside_dead_catalog_node`.

**Cost.** One optional field in `layout.json`.
