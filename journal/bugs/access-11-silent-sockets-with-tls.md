# With TLS, silent sockets kept all clients out

**Found by.** A model-run test of access control.

**Symptom.** At `max_connections=200`, 200 sockets that sent nothing blocked new clients for 10 s.

**Cause.** A pending handshake holds a permit of the listener, and the front's eviction sees only completed ones.

**Fix.** Above 15/16 of the permits, a handshake ends if it has not started within 250 ms, or not completed within 5 s.

**Test.** `test_silent_connections_give_way_to_a_login` in `tests/security/test_certificate_reloads.py`.

**Cost.** None below 15/16. A socket that sends one byte keeps its permit for 5 s, as one with a request does without TLS.
