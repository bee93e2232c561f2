# A write was acknowledged while its database's create still waited

**Found by** a model-run test of the fix in [names-in-a-loading-region.md](names-in-a-loading-region.md). The bug is older than that fix.

**Symptom.** A create in a loading second region was pending or had timed out, and a write through the first region's front was
acknowledged. The first region and the catalog lost their disks before the load ended. The name then gave error 26.

**Cause.** `start_creation` published the route and sent `Step::Create` at once. Only the reply waited for the home's directory.

**Fix.** With exactly two regions, the catalog sends `Step::Create` only once the home's directory holds the route. A new leader
waits again. A drop does not wait: it replaces the deferred creation's completion, so a full or loading directory keeps no name taken.

**Tests.** `a_database_serves_only_after_the_second_region_holds_its_name` and `a_drop_does_not_wait_for_the_directory_that_a_creation_awaits`
in `region_addition_tests.rs`, and `directory_waits.write_during_pending_create`.

**Cost.** With two regions, a create or the staging of a restore takes one more round trip between the catalog and the home. While
the home's directory loads or is full, the new database's requests, and all commands on its name except a drop, wait and can time out.

**Limits,** from the code.
- With one region or more than two, the shard and the directories still learn of a database in parallel. Losing its name there
  takes the loss of the catalog and of every directory that has received the route.
