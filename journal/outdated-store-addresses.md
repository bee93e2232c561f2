# Nodes did not find peers at new addresses

**Found.** Model-run tests of the operator's procedures. A paused front never served again after all stores had changed
their addresses. Neither did a region that restarted at new addresses, nor a catalog node that was replaced at one. A
decommissioned store's name, reused in another region, made databases there time out.

**Cause.** Each node had one address per peer, and the stored or cached one always won.

**Fix.** A router alternates between the map's and the topology's addresses while a region is silent. A failed
connection is tried again at the address that the peer last announced, or else at its configured one. A decommissioned
record never replaces a live store's address.

**Tests.** `crates/routing/tests/addresses.rs` and `tests/test_node_settings.py`.

**Cost.** A connection to a peer whose recorded address drops packets takes 1 s longer.

**Second fix.** A front that restarted while the catalog and every configured store were down knew no running node. It now
saves the stores of each new topology in a file, and adds them to its configuration's at the next start. A damaged file, or one
for a configuration without a common node, is ignored. `operations.front_restart_after_store_replacement` passes unchanged.

**Third fix.** In a model-run test, stores that had replaced the founders restarted together at new addresses, and never found
each other. A catalog node now answers a store's announcement with its peers' new addresses, which the store uses while
placement is unreachable (`maintenance.joined_stores_at_new_addresses`).

**Remains.** A front without that file, such as a new one, needs the current stores in its configuration.
