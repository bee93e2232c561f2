# An object mapper's rerun committed without its saves

- **Found by** model-run tests of the drivers and of other object mappers.
- **Symptom.** After a conflict, Mongoose's `save()` or Beanie's `save_changes()` of a document that was loaded before
  the transaction was missing from the commit.
- **Cause.** A mapper marks a change as saved when its statement succeeds. The conflict came later, at the commit, so
  the rerun of the callback did not send the change.
- **Fix.** If the handshake names an object mapper, the front puts hashes of the inserts, and of the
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
- **Later fixes,** tested in `tests/test_reruns.py`:
  - After a network error or error 91 no front had registered the abort. The next `txnNumber` now inherits the writes,
    unless the application had asked to commit, or to abort on a connection older than its last statement. An abort
    costs a local round trip. A model-run check found that an undelivered rerun dropped the writes, so they pass over
    unused numbers.
  - That check also showed 112 for a session's next transaction, after the application's own abort in a growing pool.
    An abort now also counts as the application's if the last statement's connection is open, and was reused after the
    abort's connection had opened: a cleared pool reuses no old connection. Without such reuse the 112 remains. Being
    open proves nothing, because a reset may reach only the client.
  - It got the same 112 after a commit on a pooled connection that predated the mapper's name. A commit or abort now
    takes the mapper from its transaction's statements.
  - A model-run check lost 8 of 312 saves on two fronts without a fault: a read's later `operationTime` hid the mark. A
    reply's time is now at least the request's `afterClusterTime`, and keeps its mark.
  - The same check found that a read after a write by `_id` lost its retry label at a move. The failed statement now
    counts as one that the rerun sends.
  - Without causal consistency, or in a new session object with the same `lsid`, a transaction counts as the rerun if it
    has the same other statements and only omits writes. That also refuses such a transaction that rightly writes less.
    A model-run check showed one: after an abandoned conflict, a new session repeats the read and finds nothing to
    write. It stays refused. A retry that loses a `bulkSave`, or a save behind `isModified()`, sends the same `lsid`,
    read and commit. `endSession()` sends nothing, and the read's result has changed in both. Only a plain `save()`
    reveals itself, by an existence check, so accepting the one would acknowledge the others' loss.
- **Not covered,** because the server receives exactly what a correct program sends:
  - A mapper that the connection's handshake does not name.
  - A rerun that sends no statement, as after `if (!entry.isModified()) return`, or when a skipped hook had sent all the
    others. The driver then reports success without contacting the server. Only omitting the label always would help.
  - A retry with another `lsid`. Without causal consistency: a rerun with other statements or additional writes, after a
    network error, or after a second abort before the commit.
  - A rerun after a socket timeout, whose `abortTransaction` arrives on an old connection like the application's own.
    Likewise if the last statement's connection delivers a request from before a network error so late that the pool has
    reconnected, and is still open at the abort.
- **Failed attempt.** Registering the writes only at the abort missed those of another front. Checking every next
  transaction of an `lsid` refused unrelated ones, because drivers pool it. A model-run check of the fix found both.
- **Second failed attempt.** A build omitted the label if the attempt had written, by `_id`, a document that none of its
  replies contained. `retries.conditional_save` and `overrides.save_hook_during_move` then passed. But Mongoose sends the
  same command for `save()` and `updateOne({_id})`, so `retries.increment_during_move` failed, and so did 104 of the 200
  correct transactions of `sessions.retry_with_new_session`.
- **Errors that stay,** each because a program that loses a write sends the same commands:
  - `sessions.insert_many_during_move`: `bulkSave` of new documents from outside. A capture shows the same `insert`, and a
    rerun without any command.
  - `sessions.work_queue`: a callback that saves an outside copy of the first entry, and claims the next open entry only
    if that is another one.
  - `retries.next_transaction_of_session`: a manual retry that saves its document if it `isModified()`, and else inserts.
