# A running front did not follow the catalog to new addresses

- **Found by:** A model-run check of the catalog's fixes.
- **Symptom:** After the catalog nodes had changed their addresses one at a time, control commands failed with 133 or 6
  until the front restarted.
- **Cause:** The topology kept the addresses of the founding. Nodes learned new ones only from inbound connections, and
  no catalog node connects to a front.
- **Fix:** The catalog's leader publishes in the topology the address that each catalog node announces for itself. Another
  node's configuration is never the source, because it may be outdated.
- **Tests:** `tests/test_catalog_addresses.py`.
- **Remains:** If all stores and catalog nodes move at once, a running front knows no live address, and must restart.
- **Cost:** One more version of the topology for each changed address.
