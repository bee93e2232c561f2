# A front never reached a replacement under the same host name

- **Found by** reading the [fix for a new address](paused-node-replaced-at-a-new-address.md), and confirmed by a model-run test.
- **Symptom.** A paused store's host name moved to its replacement. 8 of 24 inserts then failed with error 6, while the front
  was ready.
- **Cause.** Only a change of the registered `host:port` started a probe.
- **Fix.** A worker also probes a registered host name once its outbound connection has had no input for 3 s after a write.
  The probe resolves the name again, and closes the connection only if another process of that node answers. Silence of an
  inbound connection starts no probe, because a cached resolution could lead back to the predecessor.
- **Tests.** `replacements.paused_store_replaced_under_host_name`, whose nodes have a private hosts file, and
  `keep_a_silent_connection_if_its_process_answers_under_the_host_name`.
- **Cost.** With host names, one handshake per worker and peer after each such silence, repeated until a process answers. A probe
  of the paused process takes 6 s, which can delay the next one.
