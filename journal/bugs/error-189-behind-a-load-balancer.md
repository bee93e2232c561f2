# Behind a load balancer, error 189 stalled PyMongo for up to 10 s

- **Found by** a model-run test of the [discarded sessions](new-check-sessions-5-pooled-session-without-voters.md).
- **Symptom.** Other writes of 3 of 4 clients waited 7.4 s, against at most 0.3 s without the load balancer.
- **Cause.** A driver ignores an error only if its `topologyVersion` has the `processId` that the monitor has seen, which was another front's.
- **Fix.** All fronts report one `processId`. Nothing needs it to change at a restart: the monitor's connection fails then, and the driver
  forgets the version.
- **Test.** `test_discarded_session_behind_a_load_balancer`.
- **Cost.** None.
