# One refused login stalled a client for up to 10 s

- **Found by** a model-run test of the fixes of sessions and drivers.
- **Symptom.** After a login at the connection limit, PyMongo's next read took over 9 s, against 0.3 s with 0.4.0.
- **Cause.** The driver marks the front unknown, and a [streaming monitor](clients-01-drivers-select-a-stopped-front.md) ignores its
  request for a check.
- **Fix.** After a temporary refusal, every stream of the front replies early, until one reply has followed the refusal by 250 ms. A wrong
  password does not count, as on MongoDB, so that one misconfigured client does not cause this load for ever.
- **Test.** `test_read_after_login_at_connection_limit`.
- **Cost.** While logins are refused, each stream sends up to two replies a second.
