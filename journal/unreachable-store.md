# A store without inbound connections stopped its region

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** After a restart with a wrong `--listen` or a certificate for another host, a store was ready and got its leaders back. No front reached them.
- **Cause:** Both sides send over a connection that either has opened, so nothing in a store's readiness needed an inbound one.
- **Fix:** A node that accepts a new process connects back to its address once. A process that has opened a connection and accepted none is
  not ready, refuses leadership and hands it over. So does one whose `accept` fails for lack of file descriptors.
- **Remains:** One accepted connection suffices, so a firewall that blocks only some nodes, or closes later, is not noticed.
- **Cost:** One handshake per pair of processes.
- **Tests:** `tests/test_unreachable_store.py`, and the cases `certificate_for_another_host` and `store_without_inbound_connections`.
