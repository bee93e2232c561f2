# The logs that 0.4.0 has left open fail restores and erasures

- **Found by** a model-run test of the fixes for stopped shards and shared URLs.
- **Symptom.** Under 0.4.0, a region's archive changed to another URL and back. `restore --archive --at` a later time restores every database, but exits with 1,
  until the cluster has finalized its upgrade. After that, `eraseDatabase` of a name from before the change fails with 20, until a takeover.
- **Cause.** That release writes a log's marker `closed` only at the next URL. At the first one, the log stays open and has no owner, like that of a lost shard or of another cluster.
- **Open.** The objects are the same in all three cases, and 0.4.0 keeps no list of its former logs. Treating such a log as closed would again omit the databases of a stopped
  shard without an error, and destroy the keys of another cluster.
- **Test.** `tests/archive/test_abandoned_logs.py`, as expected failures. It also shows that the takeover lets the erasure succeed.
