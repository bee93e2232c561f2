# Drivers kept selecting a stopped front for 10 s

- **Found by** a model-run test of clients and connectors.
- **Symptom.** After SIGTERM of one of two fronts, 9 to 13 of 20 acknowledged mixed bulk writes of PyMongo lacked their update, and
  half of the Node.js transactions threw `ECONNREFUSED`.
- **Cause.** `hello` had no `topologyVersion`, so monitors polled. Current drivers take a refused connection for overload, and keep the
  server selectable until their next check.
- **Fix.** Streaming `hello` (`connection/hello_stream.rs`): the monitor's connection closes with the process. A stream is no request,
  so no shutdown awaits it. It gets no error during a drain, which would fail the open transactions. When a front begins to redirect,
  its streams end with 91 and `hello` omits the version, because a streaming monitor ignores requests for a check. A counter of
  redirections covers one that begins and ends between two inspections.
- **Test.** `tests/drivers/test_front_selection.py`, `tests/drivers/test_streaming_hello.py`,
  `crates/front/tests/front/hello_streams.rs`.
- **Cost.** A second monitoring connection for each client and front. A proxy that pairs one reply with each request must forward
  replies with `moreToCome`. A front that redirects clears its clients' pools once, also if they are idle, except
  [for Node.js](new-check-sessions-7-pool-of-nodejs-after-a-pause.md). Each worker visits its
  streams four times a second; requests do no new work.
