# A catalog node's replacement gets no data while the old process runs

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A catalog node started on an empty disk at a new address while its old process ran. In 6 of 9 replacements,
  the old process stayed the member, and the new one answered `/ready` with 503. After the old process was stopped, the
  catalog had two members for 20 to 23 s, and once for 68 s. Nothing was lost. Under `6d89d5c` it had not recovered after 100 s.
- **Cause,** by reading. A peer keeps connections to one process of a node, and the address that was announced last. The old
  process reconnects and displaces the replacement, which ends its founding queries at the first answer and has no heartbeat.
- **Not fixed.** Two designs were considered, and neither was implemented, for lack of time to test it:
  - Repeating the founding query until the snapshot arrives. Each process's connection closes those of the other, so the
    transfer could be interrupted repeatedly, and the old process would be cut off as a voter meanwhile.
  - Preferring the process that appeared last. An empty process that was started by mistake would then
    displace a healthy voter before its registration is committed.
- **Test.** `operator_limits.catalog_replacement_beside_predecessor`, expected to fail. It depends on a race.
