# Concurrent statements ran out of order with a cold connection pool

- **Found by** a model-run test of the ordering of statements.
- **Symptom.** Statements of a Node.js `Promise.all` ran out of order in 1 of 3,632 transactions, and in 3 of 74 beside large
  uploads. Those runs were not traced. New runs showed two causes in the client and a possible one in the front.
- **The driver.** A statement that waits for a new connection is sent after later ones that get an existing connection. With a
  cold pool, six statements ran in another order than that of their calls in over 95% of the transactions. Those of up to 200 KB
  ran in the order of `commandStarted` in all of over 4,000 transactions, also with TLS and beside 250 uploads.
- **TCP.** A later statement overtook one of 1.3 MB in 2% to 36% of the transactions, and rarely one of 400 KB. In all 45 traced
  ones, the client's kernel still had unsent bytes of the earlier statement (`SIOCOUTQNSD`) when the later one was written. The
  front cannot wait for such a message: Node.js sends the session's fields last, so a stalled upload would delay all of its
  user's transactions.
- **The front.** It enabled receive timestamps at the end of a login. Linux activates them asynchronously if no other socket of
  the machine has them, which took 3.9 ms in one measurement. Statements without a timestamp ran in the order of the front's
  reads. That was reproduced only with an injected delay of 1 s: 180 transactions with the kernel's own delay kept their order.
- **Fix.** The client listener requests timestamps from the front's start.
- **Test.** `arrival_order.order_after_first_logins`.
- **Cost.** The kernel timestamps the machine's packets even while the front has only clients of Rust and synchronous PyMongo.
