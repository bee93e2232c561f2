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
- **Second fix.** A model-run check repeated it through a front of another region. A write now registers in a remote
  home region too, which costs a round trip there (`tests/test_reruns.py`). The same check evicted a write's record
  with 16,000 transactions of a mapper, so writes have their own table of 32 MiB.
- **Not covered.** A retry whose front and home are both in other regions than those of the first attempt: finding it
  would make every write wait for every region. A remote registry that takes over 500 ms is skipped, because the
  database may have left it. The registry may also have forgotten the session.
