# With TLS, sockets that sent one byte kept all clients out

**Found by.** A model-run test of the front's limits between tenants.

**Symptom.** At `max_connections=200`, 220 sockets each sent one byte, and reconnected when closed. Three of three new clients timed out after 10 s. Without TLS they were served.

**Cause.** The limit of 250 ms ended at the first byte, after which the socket kept its permit for 5 s.

**Fix.** That limit covers the whole `ClientHello`, as it covers the whole first request without TLS.

**Test.** `test_connections_with_one_byte_give_way_to_a_login` in `tests/security/test_certificate_reloads.py`.

**Cost.** None below 15/16 of the connections. A socket that sends a whole `ClientHello` still keeps its permit for 5 s.
