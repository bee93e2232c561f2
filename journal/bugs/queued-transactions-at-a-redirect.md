# A test of cut-off fronts depended on the client's CPU

`test_driver_with_default_settings_leaves_a_cut_off_front[paced_requests.js]` got `MongoPoolClearedError` in 7 of 24 runs of its program, with 8 at once on 3 cores.

- **Cause.** A cut-off front holds requests for up to 2 s, so each of the 100 per second needs a new connection. A starved Node.js opened about 35 per second,
  and the others waited in its pool's queue. The front's 91 clears that pool. The driver retries the queued reads and writes, but fails a transaction's
  statement without `TransientTransactionError`, which the drivers' specification requires there (DRIVERS-1815). No front has received that statement.
- **Not tried.** Error 189 would keep the pool. But the queued requests would then reach the same front on new connections, which get 133 so that a client
  of one front does not retry for 120 s.
- **Change.** The program adds the missing label, only for a statement that was waiting while an error 91 cleared the pool. The rate, the driver's options
  and the assertions are the same. `test_queued_transaction_at_a_redirect` shows the driver's defect at any speed, as an expected failure.
- **Wrong guess.** Requiring the redirect's message failed in 16 of 80 runs. A statement whose connection is being opened reports the server's latest
  error, which can be that of the `hello` stream.
