# A removed TTL took over an index that was created later

- **Found by:** A model-run test of the fixes of schemas and queries.
- **Symptom:** While the version that had removed a TTL kept failing, each attempt removed the TTL of an own index that the application had
  created since.
- **Cause:** The entries of `retiredTtls` were compared with the adopted version, which a failed or unfinished attempt does not advance.
- **Fix:** They are also compared with the newest version of which a step has applied the TTLs. For a failed version that is stored. During
  a build only the leader knows it, so a failover in that time applies the entries once more.
- **Test:** `test_own_ttl_created_after_the_removal_stays`.
- **Cost:** None.
