# A draining store with a damaged cluster view exited

- **Found by:** a model-run test of recent fixes. 6d89d5c does not have the bug.
- **Symptom:** a store that was being decommissioned, whose name another region had reused, restarted before its peers with
  a damaged `cluster-view`. It exited with "choose another --name", and shards that needed its vote stayed down.
- **Cause:** the name check took the absence of the region's map as proof that the store had not joined.
- **Fix:** if the view is damaged, or is missing beside replicas, the router ignores a topology with the conflict until the
  map has arrived. The answer to a later heartbeat repeats the topology, which is then checked.
- **Test:** `defer_the_name_check_until_the_map_arrives` in crates/routing/tests/addresses.rs.
- **Cost:** such a store uses its configured topology until it has the map.
