# SIGHUP accepted a certificate that the node's own `ca_file` rejects

- **Found by:** a model-run test of access control.
- **Symptom:** All stores logged a reload and stayed healthy. The next front that restarted reached none of them.
- **Cause:** A reload checked only that the key matches.
- **Fix:** A reload fails if the new certificate fails a check that the current one passes: the chain as a client and as a server, the host
  of the node's address, or the expiry. Comparing with the current one keeps deployments working whose peers use another authority or host.
- **Test:** `test_reload_of_an_unverifiable_certificate_keeps_the_region_available`,
  `test_keep_the_certificate_if_its_successor_lacks_the_host`. The test of the expiry relied on loading an expired certificate, and now lets
  a valid one expire.
- **Cost:** A certificate without the node's present host can no longer be loaded ahead of an address change; list both hosts.
