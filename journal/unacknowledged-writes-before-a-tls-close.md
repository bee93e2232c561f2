# The last writes with `w: 0` before the close of a TLS connection were missing

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** Node.js sent 50 inserts with `w: 0` over TLS and closed its client. One was stored.
- **Cause.** Node.js buffers a TLS socket's writes while an earlier one is in progress, and the driver closes the socket with
  `destroy()`, which discards that buffer. The missing inserts equalled the buffered ones in every run. None was missing with
  PyMongo, without TLS, or after a flush and a `close_notify`.
- **Fix.** None in the front, which never received them.
- **Test.** `order_limits.unacknowledged_writes_before_tls_close`.
- **Kept.** After a TCP reset, the front does discard input beyond what it has read ahead: a client that reset its connection
  deliberately had 766 of 1,500 such inserts stored. Those writes are promised nothing. Reading on after a reset would also
  start requests that their client has abandoned, and keep the memory of a paused upload.
