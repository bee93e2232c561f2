# A stopping front took a second, equal write for a retry

- **Found by** an existing test, which failed in 4 of 8 runs once fronts streamed `hello`, and in none of 8 before.
- **Symptom.** Both writes were acknowledged, and one was stored.
- **Cause.** The worker with the driver's monitor exits first. The driver then closes its idle connections, and another worker took that close for a lost reply.
- **Fix.** A front's workers exit together, and record no close from then on.
- **Failed attempt.** The first fix recorded no close during the whole drain. A model-run test showed that a reset in that time then let a Node.js retry with
  another `txnNumber` run twice: "replied" is the cautious answer for an equal write, but the permissive one for such a retry.
- **Test.** `test_equal_write_is_rejected_after_a_graceful_restart`, `test_node_retry_after_a_reset_during_a_drain`.
- **Cost.** An idle worker rejects new requests with 91 until the last one has drained, instead of closing its connections.
