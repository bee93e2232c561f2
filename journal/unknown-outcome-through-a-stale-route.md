# A write got error 6 through a route from before a drop and recreation

Open. It is a cost of [binding a write to its database](write-into-recreated-database.md).

- **Found by** a model-run test of the drivers.
- **Symptom.** A database was dropped and created again through another front, and then its former shard's leader was paused. The next
  insert through a front with the old route failed with 6 and no retry label, in 8 of 24 databases. Nothing was lost.
- **Cause.** The delivery to the paused leader has no answer, so it may have been applied, and the write must not reach a later database.
- **Why it stays.** The front sees the same events if the leader applied the write and the drop followed. A resend would then apply it
  twice. These ways to tell the two apart were considered, and none was built:
  - Refreshing the route before each write adds a round trip, and the directory can lag too.
  - The new database's id does not say when it got the name: a restore allocates the id long before its switch.
  - The outcome records that a drop passes on cover only retryable writes of a name's latest 30,000 sessions, so the absence of one proves nothing.
- **Test.** The case `recreations.insert_with_stale_route_at_paused_store` is expected to fail.
