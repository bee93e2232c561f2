# A stopping front took a second, equal write for a retry

- **Found by** an existing test, which failed in 4 of 8 runs once fronts streamed `hello`, and in none of 8 before.
- **Symptom.** Both writes were acknowledged, and one was stored.
- **Cause.** The worker with the driver's monitor exits first. The driver then closes its idle connections, and another worker took that close for a lost reply.
- **Fix.** A stopping front, which delivers its replies before it exits, records no close after a reply.
- **Test.** `test_equal_write_is_rejected_after_a_graceful_restart`.
- **Cost.** If the network loses a reply while its front stops, the retry of an asynchronous driver reports an unknown outcome.
