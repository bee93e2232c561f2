# A transaction committed in part after the caught error of a cut-off front

- **Found by** the simulator, and then shown on processes. A part stays open.
- **Symptom.** A load balancer diverted a later statement to a front without the voters of the session's claims. The callback caught its
  251, and the first front committed the other statements.
- **Cause.** That front cannot register the abort, and replied after 1 s.
- **Fix.** It repeats the registration, and holds the error until that succeeds or `max_transaction_duration_ms` and a tenth have passed.
  A callback that awaits the statement leaves the transaction idle for that long, so the first front has aborted it.
- **Second fix.** Concurrent first statements are not held, and 17 and 11 of 48 such Node.js transactions committed in part. Their error now
  has a `$clusterTime` that names the transaction and is an hour ahead. The session object sends it with the commit, whose front aborts
  first. Other drivers keep one time per client, so a notice would replace those of other sessions, and the catalog's position.
- **Open.** With other drivers, a concurrent first statement, an expired `maxTimeMS` and a stopping front end the wait early. The wait is
  too short if the first statement arrives over a tenth of the limit later. With any driver, a timeout of the client ends it.
  So does a front of a cut-off region, which awaits only its own region's voters. A first statement at a cut-off front equals the start
  of any transaction there, so holding it would keep every client on that front for 66 s. Awaiting all regions would do the same to the
  transactions of a restarted front while any region is down. The timeouts are [caught errors](k51-caught-errors.md).
- **Test.** `test_transaction_does_not_commit_after_a_cut_off_front_has_failed_a_statement`, and
  `test_node_commits_nothing_after_a_caught_first_error`. `test_held_error_covers_a_late_first_statement` is an expected failure.
- **Cost.** Such a statement takes up to 66 s instead of 1 s to fail, also if the front has merely restarted during an outage of those
  voters. A transaction that the front knows is not held. After a notice, a control command of that session object can need a repetition.
- **Review by a second model.** The argument holds for a client's timeout and for a late first statement, which can outlast any finite hold. For the other
  drivers' concurrent first statements it is a trade-off: holding their errors too is untried, and would keep those clients on a cut-off front for 66 s.
