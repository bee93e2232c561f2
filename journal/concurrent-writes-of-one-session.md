# One of two concurrent writes of a session was dropped

- **Found by** a model-run test of the drivers.
- **Symptom.** `Promise.all` of two writes with one session, outside a transaction: both succeeded, and one was stored.
- **Cause.** The Node.js driver gives both the same `txnNumber`, and the store replayed the first reply.
- **Fix.** An outcome record (version 2) has a hash of its command, and another command gets 117. An equal command
  differs from a retry only in that the first one's connection stays open. A front registers that 200 ms after a reply
  to that driver, and a second attempt that arrived before then gets 6.
- **Test.** `tests/test_session_identity.py`, `tests/node/sessions.test.js`.
- **Cost.** An immediate retry by the Node.js driver takes 400 ms longer, and reports an unknown outcome if the first
  front has not seen the disconnect.
- **Not covered.** An equal command that waits over 200 ms after the first one's reply, for example in a full connection
  pool, is taken for a retry.
