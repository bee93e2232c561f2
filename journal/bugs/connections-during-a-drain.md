# A draining front refused connections, and PyMongo truncated its bulk writes

- **Found by** a model-run test of clients and connectors.
- **Symptom.** An asynchronous client sent 200 mixed bulk writes a second to two fronts, one of which got SIGTERM with a transaction open.
  In three runs, 13, 108 and 0 of 1,400 acknowledged calls lacked their update. With one front and a restart, 59 did, and 340 failed. An open
  transaction that needed a new connection failed although the front waited for it.
- **Cause.** The listener closed when the drain began, 2 to 10 s before the exit. The held requests occupied the driver's connections, so it
  opened more. It takes a refusal for overload, and its streaming monitor stayed connected, so it kept selecting the front.
- **Fix.** The front accepts connections until its exit. It closes one whose handshake announces no login, so a new client's monitor
  fails as before.
- **That alone made one case worse.** With one front the held requests filled the pool, and error 91 then cleared it with its waiters:
  304 truncated calls. The waiting transactions of Node.js threw `MongoPoolClearedError`, with and without that fix. So both drivers get 13436, which ends the selection of the front and keeps the pool. The waiters reach the front,
  are rejected and retried whole. The exit follows 250 ms after the last such rejection, and at most 4 s after the signal for that reason.
  In that time every other `hello` closes its connection, because the retries of Ruby and PHP otherwise returned to this front.
- **Rejected by reading the drivers.** PyMongo ignores error 91 with an outdated `topologyVersion`, but its retry then returns to a sole
  front at once. An error of the `hello` stream clears the pool too.
- **Test.** `tests/drivers/test_connections_during_drains.py`.
- **Cost.** A stop with such clients takes 250 ms longer. An application whose retry fails too sees 13436 instead of 91.
  A load balancer that ignores `/ready` keeps sending connections to a draining front.
- **Open.** A connection that is being opened at the exit fails, as [before](k59-mixed-bulk-write-after-a-failed-connection.md).
  A cut-off front has [its own record](bulk-writes-at-a-cut-off-front.md).
