# An adoption of several steps dropped a superseded own TTL index

- **Found by:** A model-run review of the fixes of schemas. 0.4.0 did not have the bug.
- **Symptom:** A version replaced a declared TTL index with one of another direction and a longer TTL. If its adoption took several steps or
  failed once, the own TTL index beside the old one was gone, and documents outlived it.
- **Cause:** `extend_ttls` gave the old index the new TTL. `remove_obsolete_ttls` inferred from that value that a version had taken over the own index.
- **Fix:** Such an old index loses its TTL instead, so the own one applies from then on, as it does after the adoption.
- **Test:** `test_own_ttl_outlasts_the_replacement_of_a_declared_index`.
- **Cost:** None.
