# One of two concurrent writes of a session was dropped

- **Found by** a model-run test of the drivers.
- **Symptom.** `Promise.all` of two writes with one session, outside a transaction: both succeeded, and one was stored.
- **Cause.** The Node.js driver gives both the same `txnNumber`, and the store replayed the first reply.
- **Fix.** An outcome record (version 2) has a hash of its command, and another command gets 6. An equal command differs
  from a retry only in that the first one's connection stays open. For Node.js and asynchronous Python, a front
  registers a disconnect or error at once, and an open connection after 2 s. A second attempt within that time waits for
  either, and gets 6 if the connection stayed open.
- **Test.** `tests/test_session_identity.py`, `tests/node/sessions.test.js`.
- **Cost.** After a front's crash such a driver's retry takes 2.3 s. A prompt retry reports an unknown outcome if the
  first front does not see the disconnect within 2 s, or if its arguments have changed.
- **Second fix.** A model-run check lost writes with `maxIdleTimeMS` 500, whose disconnect counted as a failure, or as a
  crash if the connection had carried another request. A disconnect now counts only within 250 ms of the second attempt,
  which otherwise gets 6 (`tests/test_reruns.py`).
- **Not covered.** An equal command that arrives over 2 s after the first one's reply is taken for a retry, and so is one
  whose sibling's connection is closed as idle by then. A real retry looks the same, with a half-open connection in the
  first case.
- **Failed attempt.** Refusing the other command with 117 misreported an applied write whose argument object had changed
  before its retry. A window of 200 ms was shorter than a remote client's login.
