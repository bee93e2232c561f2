# A write is acknowledged while its database's create still waits

**Found by** a model-run test of the fix in [names-in-a-loading-region.md](names-in-a-loading-region.md). The bug is open, and
is older than that fix.

**Symptom.** A create in a loading second region was pending or had timed out, and a write through the first region's front was
acknowledged. The first region and the catalog lost their disks before the load ended. The name then gave error 26.

**Cause.** `start_creation` publishes the route and sends `Step::Create` at once. Only the reply waits for the home's directory.

**Rejected fix,** examined in the code but not built. Sending `Step::Create` only once the directory holds the name adds a round
trip between regions to each such create. `read_route` also defers other commands on the name during that step, and a drop
runs only after it, so a full or loading directory would block them all.

**Test.** `directory_waits.write_during_pending_create` is expected to fail.
