# A running front never found nodes that had all changed their addresses

- **Found by:** A model's reading of the code, and then reproduced.
- **Symptom:** Every request got 133 until the front restarted, although its configuration file had the new addresses.
- **Cause:** No node connects to a front, so it learns addresses only from nodes that it still reaches, and it read its file only at the start.
- **Fix:** While a connection fails, a front reads its file every 2 s, and also tries each address that has changed there. The handshake checks that node as it does any other.
  A file that is invalid or has another `cluster_id` is ignored, with one warning.
- **Test:** `test_running_front_after_all_addresses_change`.
- **Cost:** One read of the file per 2 s while any peer is down. Nodes under new names still need a restart of the front.
