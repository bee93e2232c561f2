# A write ran again in the next database of its name

- **Found by** model-run tests of regions and of request histories.
- **Symptom.** After a lost reply, a front's resend or a driver's retry ran in a recreated or restored database, or
  created a dropped one again.
- **Cause.** A write was routed by name, and its outcome record had gone with the old database.
- **Fix.** A delivery without an answer binds the write to that database. Each attempt of a retryable write registers
  its database in the session registry first. A write or commit that may have been applied to a dropped database gets 6.
- **Test.** `crates/front/tests/front/outdated_requests.rs`, `tests/test_session_identity.py`.
- **Cost.** One more local round trip for each retryable write.
- **Failed attempt.** Counting every resend as unanswered failed first writes whose cached route and leader were both
  stale, and so did cancelling a call to the old home early. A store now says when it has refused a request on arrival,
  and a write waits 3 s for the old home.
- **Second fix.** Model-run checks repeated it through a front of another region, after an eviction, after restarts of
  the stores, and with a paused front's first attempt that a later write had superseded. The registry is only in memory,
  so the guard is now durable. A drop reports the latest `txnNumber` of each session. The catalog keeps them by name for
  35 to 70 minutes, and the next database of the name gets them as outcome records before it serves. The catalog also
  refuses the automatic creation by such a retry. Tests: `tests/test_dropped_sessions.py`,
  `refuse_every_write_of_a_dropped_database_in_its_successors`.
- **Its cost.** About 18 bytes per session in the catalog, and a round trip and a commit more while a switch refuses
  requests. A switch fails with 112 if a database of its name was created, written and dropped after the staging.
- **Not covered,** except by the registry: sessions beyond a name's latest 30,000, and a drop that the catalog or the
  shard has lost with a majority of its disks.
