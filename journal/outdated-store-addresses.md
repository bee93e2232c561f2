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

**Remains.** A front that starts while the catalog and every store in its configuration are down knows no running node,
and has no disk. No change to the code can help it; its configuration may list the current stores, which the tests
cover. Two live stores of one name in different regions are not refused.
