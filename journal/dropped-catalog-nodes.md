# Catalog nodes that 0.1.0 dropped never voted again
A model-run test of upgrades found it. After `--lost-nodes` on 0.1.0 and an upgrade, the catalog kept one voter.

**Cause.** The leader added missing catalog nodes only if the membership recorded an override, which 0.1.0 did not write.

**Fix.** It adds every missing node of the catalog's own list. It costs nothing.

**Test.** The case `upgrade_after_catalog_override`, which needs a build of 0.1.0.
