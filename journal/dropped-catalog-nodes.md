# Catalog nodes that 0.1.0 dropped never voted again
A model-run test of upgrades found it. After `--lost-nodes` on 0.1.0 and an upgrade, the catalog kept one voter.

**Cause.** The leader added missing catalog nodes only if the membership recorded an override, which 0.1.0 did not write.

**Fix.** It adds every missing node of the catalog's own list. It costs nothing.

**Tests.** `tests/test_dropped_catalog_nodes.py` starts on data directories that 0.1.0 wrote after an override. With 6d89d5c that cluster never
becomes ready. The case `upgrade_after_catalog_override` needs a build of 0.1.0.
