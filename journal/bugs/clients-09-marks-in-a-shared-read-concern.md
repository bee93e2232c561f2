# With `readConcernLevel`, one conflict failed the next 7 transactions of Mongoose

- **Found by** a model-run test of clients and connectors.
- **Symptom.** New sessions without a competitor got an unlabelled 112 that called them reruns.
- **Cause.** Node.js stores `afterClusterTime` in the client's read concern, and pools the `lsid`. So a new session object sent the
  previous one's mark, which applied to 8 numbers.
- **Fix.** The front asks whose mark it is. It answers such a first statement with 391, `RetryableError` and the lowest
  `operationTime`. The driver resends the statement on that connection with its session object's own time: the lowest one for a new
  object, and the mark for the object that has it. Drivers before 7.2 resend it without `startTransaction`, so for them a rerun mark
  applies to the next number only.
- **Failed attempts.** On paper, the same question as a labelled error of the transaction needs state across fronts and numbers, and
  fails programs without a retry loop.
- **Open.** Before 7.2, the reuse of a session object with a write mark refuses up to 8 new ones. By reading, a new object with
  `causalConsistency: false` ignores the reply's time, and can be refused too.
- **Test.** `test_new_sessions_with_read_concern_level`, and "a read concern that sessions share passes no mark to a new session" in
  `tests/node/reruns.test.js`.
- **Cost.** With a read concern level, a rerun of Mongoose repeats its login and its first statement.
