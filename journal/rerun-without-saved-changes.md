# An object mapper's rerun committed without its saves

- **Found by** model-run tests of the drivers and of other object mappers.
- **Symptom.** After a conflict, Mongoose's `save()` or Beanie's `save_changes()` of a document that was loaded before
  the transaction was missing from the commit.
- **Cause.** A mapper marks a change as saved when its statement succeeds. The conflict came later, at the commit, so
  the rerun of the callback did not send the change.
- **Fix.** If the handshake names a library around the driver, the front puts hashes of the inserts, and of the
  deletions and updated paths by `_id`, into the session registry before it acknowledges them. A rerun, on any front,
  must repeat them or fails with 112 and no label. It is recognized by the `operationTime` that its session object sends
  back. The retry label is also omitted if the writes are unknown or over 256, or if the rerun might send no statement
  at all.
- **Test.** `tests/node/sessions.test.js`, `tests/test_session_identity.py`.
- **Cost.** A local round trip per write. A correct rerun that writes other documents or fields is refused, and a
  transaction of only such writes is not retried. The server sees the same messages as in the lossy cases, so an
  application opts out with the `driverInfo` name `stateless-callbacks`.
- **Rejected.** Reporting the conflict at the statement only narrows the window. Omitting the label always ends all
  automatic retries. Excusing documents that the attempt had read loses the save of a second copy of such a document.
- **Not covered.** A mapper that the connection's handshake does not name sends exactly what a plain program with a
  branch sends, and a session without causal consistency exactly what a new one sends. A rerun after a network error or
  a front's shutdown is not checked.
- **Failed attempt.** Registering the writes only at the abort missed those of another front. Checking every next
  transaction of an `lsid` refused unrelated ones, because drivers pool it. A model-run check of the fix found both.
