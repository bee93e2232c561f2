# A region that caught up on a slow link blocked the commands on users and schemas everywhere

**Found by.** A model-run check of the [fix for slow links](regions-03-slow-link.md), which caused it.

**Symptom.** While one region loaded 2.4 MB of missed changes at 50 KB/s, `dropUser` in another failed with 262 after 30 s, until the region had
caught up after 74 s. At 12 KB/s that did not end.

**Cause.** Beyond the majority, the catalog awaits every directory that responds, so that a change is in effect everywhere on return. A
directory on a slow link used to stop responding. Since its pulls use the bulk connections, it responds at once, and was awaited without a limit.

**Fix.** The catalog does not await a directory that has lacked a change of the majority for 3 s. That region's fronts then poll the other regions.

**Test.** `test_user_commands_beside_a_lagging_region`.

**Cost.** A command beside such a directory can still wait for twice those 3 s. It can return before that region's fronts have the change, as
beside one that does not respond.
