# Behind a load balancer, a retry returns to a stopping front

- **Found by** a model-run test of the fix for [connections during a drain](connections-during-a-drain.md), which introduced it. It is open.
- **Symptom.** A load balancer sent new connections to the second front from the first one's SIGTERM on. With a transaction that extended the drain
  to 9 s, each of four PyMongo and Node.js clients had 1 to 5 calls fail with 13436, and lost its change stream. Before that fix none did. With
  `serverMonitoringMode=poll`, a drain of 1 s also ended a stream of Node.js. No write was lost or repeated.
- **Cause.** Error 13436 keeps the pool. Once the monitor gets a reply, the retry takes a pooled connection to the same front, and is rejected again.
  Error 91 cleared the pool, so the retry opened a connection to the other front.
- **Rejected on paper.** Error 91 truncates the bulk writes that wait in the pool, which is worse. A front cannot see whether a client has other
  addresses. A withheld `hello` would stall the client's open transactions, and a closed connection fails the retry too.
- **Test.** `test_retry_behind_a_load_balancer` is an expected failure.
