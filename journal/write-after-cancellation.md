# A write outlived its time limit or its front

- **Found by** model-run tests of transactions and of suspected bugs.
- **Symptom.** An update of 2 MB committed seconds after `maxTimeMS`. Another one committed 15 s after its front was
  killed.
- **Cause.** `Cancel` overtook the queued request. A store restarted the timeout of an abandoned request whenever it
  queued it again, and never applied it to a waiting one.
- **Fix.** `Cancel` removes an unsent request and follows a partly sent one. Only a delivery restarts the timeout, which
  covers every request.
- **Test.** `never_deliver_a_request_after_its_cancellation`,
  `cancel_an_abandoned_write_that_has_waited_or_started_again`.
- **Cost.** None.
