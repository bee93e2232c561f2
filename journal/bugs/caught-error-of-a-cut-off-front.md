# A transaction committed in part after the caught error of a cut-off front

- **Found by** the simulator, and then shown on processes. A part stays open.
- **Symptom.** A load balancer diverted a later statement to a front without the voters of the session's claims. The callback caught its
  251, and the first front committed the other statements.
- **Cause.** That front cannot register the abort, and replied after 1 s.
- **Fix.** It repeats the registration, and holds the error until that succeeds or `max_transaction_duration_ms` and a tenth have passed.
  A callback that awaits the statement leaves the transaction idle for that long, so the first front has aborted it.
- **Open.** A concurrent first statement, an expired `maxTimeMS` or timeout of the client, and a stopping front end the wait early.
  So does a front of a cut-off region, which awaits only its own region's voters. A first statement at a cut-off front equals the start
  of any transaction there, so holding it would keep every client on that front for 66 s. Awaiting all regions would do the same to the
  transactions of a restarted front while any region is down. The timeouts are [K51](k51-caught-errors.md).
- **Test.** `test_transaction_does_not_commit_after_a_cut_off_front_has_failed_a_statement`, whose case `first` is an expected failure.
- **Cost.** Such a statement takes up to 66 s instead of 1 s to fail, also if the front has merely restarted during an outage of those
  voters. A transaction that the front knows is not held.
