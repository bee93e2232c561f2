# A delayed request of a front whose clock was ahead applied an old TTL

- **Found by:** A model-run test with skewed clocks.
- **Symptom:** A read waited in the socket of a paused store while `applySchema` raised a TTL. The old TTL then deleted the documents that
  had fallen due meanwhile.
- **Cause:** Without an answer of the directory, the leader compared the front's wall clock in the request with its own.
- **Failed attempt:** Commit c6601db estimated the leader's clock from additional probes. It broke
  `resend_ordinary_write_at_every_separate_failover`, and did not cover a step of that clock.
- **Rejected:** Trusting only the directory would show expired documents during each of its outages, while the database serves.
- **Fix:** A request carries no time of the front. If documents are due, and the directory's proof is missing or older than 1 s, the leader
  answers with its term and its time. The front returns both in a resend, if it knows no newer version and the request is younger than 1 s.
  Only that confirms the version, for documents that are due at most 1 s later.
- **Tests:** `machine_faults.raised_ttl_with_front_clock_ahead`,
  `delete_by_the_version_of_a_request_only_after_its_front_returns_this_leaders_time`, and
  `test_schema_ttl.py::test_documents_expire_without_a_proof_of_the_directory`.
- **Cost:** A protocol change, and one more round trip between front and leader for such a request. The directory cannot confirm a staged
  database, so a restore sends a batch twice while restored documents are due.
- **Unchanged:** A front that is cut off confirms its old version for up to 8 s, as long as it serves.
