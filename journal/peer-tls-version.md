# Peer ports accepted TLS 1.2

**Found.** A model-run test of the regions negotiated TLS 1.2 with a store.

**Cause.** The peer configurations used the library's default versions.

**Fix.** Both sides of a peer connection allow only TLS 1.3. Clients may still use 1.2.

**Tests.** `tests/test_tls_versions.py`.

**Cost.** None.
