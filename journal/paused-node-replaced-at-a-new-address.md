# A front never reached the replacement of a paused node

- **Found by** a model-run test of the promises.
- **Symptom.** A paused store was replaced under its name at a new address. A third of the inserts then failed with error 6,
  while the front was ready. After the same replacement of the catalog nodes, control commands failed.
- **Cause.** The kernel keeps a paused process's connections open. A node closed them only when the new process connected to
  it, and no node connects to a front. A newly registered address applied only to later connections.
- **Fix.** If a peer's registered address differs from the one that its connection announced, the worker probes the registered
  one. It closes the connection if another process of that node answers. The change alone closes nothing, because a registered
  address can be outdated, and a closed connection counts as a crash.
- **Cost.** One handshake per changed address and worker, repeated every 1.5 s while nothing answers there.
- **Tests.** `close_the_connection_to_a_process_that_is_replaced_at_a_new_address` and
  `keep_a_connection_if_no_other_process_answers_at_the_registered_address` in `runtime`;
  `replacements.paused_store_replaced_at_new_address` and `replacements.paused_catalog_nodes_replaced_at_new_addresses`.
- **Fixed later.** A replacement [under the same host name](paused-node-replaced-under-a-host-name.md).
  [A delay of up to 6.5 s](map-queries-to-a-paused-store.md).
