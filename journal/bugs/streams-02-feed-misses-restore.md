# A feed that opened during a restore lacked its earlier documents

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** The listing lacked the staged database, the feed had 3,688 to 3,844 of 4,000 inserts, and nothing marked the switch.

**Cause.** The switch was no event at the new shard.

**Fix.** One log entry now gives a staged copy its name (`transaction/src/lifecycle/naming.rs`). The feed records it as `historyLost`. The
catalog requests it only once the route is durable, so a consumer can then read the database. The notice at the installation of an archived
copy, which preceded the name, is gone.

**Test.** `test_copy_of_a_region_has_a_restored_database`.

**Cost.** One log entry per restore, and one test of a flag per request. If the catalog loses the task, the notice waits for the database's
first request.
