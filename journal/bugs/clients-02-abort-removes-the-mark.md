# An abort after an error in the client let a mapper rerun after a save

- **Found by** a model-run test of clients and connectors. The same cause was behind the reruns after a [pool's timeout](clients-06-rerun-after-a-pool-timeout.md) and a [socket's](k54-rerun-after-a-socket-timeout.md).
- **Symptom.** After a reset beside an open cursor, Mongoose's `withTransaction` succeeded without the save of a document from outside
  its callback.
- **Cause.** The front took an abort for the application's own by its connection and timing, and then removed the session's mark. The
  driver's `killCursors` made the connection look healthy.
- **Fix.** Only a successful commit removes a mark, and the guesses are deleted.
- **Failed attempts.** An exception for writes without `_id` [lost saves](new-check-sessions-1-save-after-update-many.md).
  Two wider exceptions were rejected on paper. A write to a document that the transaction has read can save a
  second copy from outside, as `popInSecondSave` does. An insert can save a document that was created outside, as `newDocument` does.
- **Test.** `test_reset_beside_open_cursor`; `tests/mappers/test_faults_at_each_message.py` applies four faults at each message of
  Mongoose and Beanie. Cases of `test_rerun_guard.py` that required a session's reuse after the abort of an insert now require its
  refusal.
- **Cost.** A mapper's session object gets 112 for every transaction after the application has aborted a write, unless the client opts
  out.
