# PyMongo's mixed `bulk_write` skips requests after a failed connection

- **Found by** earlier model-run tests. This file also covers the hang of Node.js at a front's exit. Parts of both stay open.
- **Symptom.** If its first connection attempt fails, the driver sends only the first run of requests, and reports success. Node.js
  7.10 can wait for ever on a socket that closes as it writes.
- **Fix.** [Streaming `hello`](clients-01-drivers-select-a-stopped-front.md) removes the ordinary trigger of the first, a stopped
  front. By reading it also ends the periodic writes of the monitor's connection, which exposed Node.js. No test produces that hang.
  A refused login is [no longer retried](new-check-sessions-8-bulk-write-after-a-refused-login.md).
- **Why no fix is possible.** What remains happens before any byte reaches a front: a refused connection at the instant of an exit,
  after a network fault, or with a polling monitor. The front then receives a complete bulk write of one request type, as from a
  correct program.
- **Failed attempt.** The retry skips the driver's `last_run`, so we looked for a trace of that. A proxy dropped a connection's handshake
  under PyMongo 4.21. The `insert` of the truncated bulk write then had the same fields, options and `txnNumber` as that of a bulk write
  of inserts alone, with and without the fault. Only a server without sessions, or a standalone one, prevents the retry. The first has no
  transactions, and the second neither retryable writes nor a list of several fronts.
- **Test.** The cases `mixed_bulk_write_after` and `transactional_bulk_write_after` are expected failures.
