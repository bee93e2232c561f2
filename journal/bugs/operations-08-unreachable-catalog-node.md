# `status --check` passed with a catalog node to which no node could connect

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The node's `/ready` was 503, and the check exited with 0.
- **Cause:** The catalog's status had only replica states and disks. Such a node follows through the connections that it opens itself.
- **Fix:** The leader reports in `waitingFor` a member that has rejected leadership for 3 s, and its own unreachability. A member that is
  stopping is `down`.
- **Test:** `test_status_with_node_without_inbound_connections`.
- **Cost:** The check also fails beside a catalog node whose disk stays slow.
