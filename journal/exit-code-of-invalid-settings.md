# Invalid settings exited with 1 or panicked

**Found.** A model-run test of the operator's procedures. The service manager restarted such a node without end.

**Cause.** `[storage]` was checked only when a worker opened its data, and `raft_log.max_segment_bytes` not at all.

**Fix.** Both are checked before the node starts. An unreadable schema file and a single rejected name also exit with 2.
No numeric key of the manual, set to 0 or 2^63 - 1, ends a node's first second with another code.

**Tests.** `tests/test_node_settings.py`.

**Cost.** None.
