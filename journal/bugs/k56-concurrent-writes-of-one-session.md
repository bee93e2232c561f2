# Concurrent writes of one session can be dropped or doubled

- **Found by** earlier model-run tests. Both cases stay open.
- **Symptom.** Two equal writes with one `txnNumber` are both acknowledged and stored once, if the first one's connection closes or its
  front fails. A retry that takes a concurrent write's number is stored twice.
- **Why no fix is possible.** In the first case the front receives a write, a close or silence, and the same bytes again. That is also
  exactly a retry after a lost reply, which must return the first outcome. Only the client knows whether the reply has arrived. Error 6
  for both would end the loss, and with it every correct retry of asynchronous PyMongo. In the second case the retry has a new number,
  so it equals a second, intended write, which must be applied. MongoDB forbids concurrent use of a session, and loses the first write
  without any fault.
- **Failed attempts.** [Five narrower rules](../sessions/concurrent-writes-of-one-session.md) are in place.
- **Rejected on paper.** A front could record the applications that have sent equal concurrent writes, and refuse only their retries.
  The first such pair would still be lost. And without a fault the second write gets error 6, so that program already fails visibly.
- **Test.** The cases `late_equal_write`, `pause_that_follows_the_reply` and `number_of_delayed_sibling` are expected failures.
