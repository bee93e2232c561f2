# An object mapper's rerun committed without its saves

- **Found by** model-run tests of the drivers and of other object mappers.
- **Symptom.** After a conflict, Mongoose's `save()` or Beanie's `save_changes()` of a document that was loaded before
  the transaction was missing from the commit.
- **Cause.** A mapper marks a change as saved when its statement succeeds. The conflict came later, at the commit, so
  the rerun of the callback did not send the change.
- **Fix.** If the handshake names a library around the driver, the front hashes the attempt's inserts, and its deletions
  and updated paths by `_id`. Before it sends `TransientTransactionError` it stores them in the session registry. The
  next transaction of the session, on any front, must repeat them or fails with 112 and no label. The label is also
  omitted if the front does not know the writes, if there are over 256, or if the rerun might send no statement at all.
- **Test.** `tests/node/sessions.test.js`, `tests/test_session_identity.py`.
- **Cost.** A correct rerun that writes other documents or fields is refused too. So is an unrelated next transaction of
  a session whose application did not retry.
- **Rejected.** Reporting the conflict at the statement only narrows the window. Omitting the label always ends all
  automatic retries. Excusing documents that the attempt had read loses the save of a second copy of such a document.
- **Not covered.** A mapper that the connection's handshake does not name sends exactly what a plain program with a
  branch sends. After a network error the driver adds the label itself. A Mongoose callback that consists only of
  `bulkSave` calls of one document each sends nothing in its rerun.
