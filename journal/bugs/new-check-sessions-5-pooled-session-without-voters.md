# With one shard down, some clients failed every transaction on healthy databases

- **Found by** a model-run test of this round's fixes of sessions and drivers.
- **Symptom.** With 3 replicas on 7 stores and two of them dead, 5 of 24 clients got 133 in every new session object.
- **Cause.** [Only its voters grant a claim](k03-claims-without-their-voters.md), and a driver reuses its last `lsid` until that has had a
  network error. Two tests hid this by replacing the `lsid` themselves.
- **Failed attempt.** If a claim failed while most voters of another partition responded, the front closed the connection of the
  transaction's abort, so that the driver discarded the session. That passed the test. But the close pauses the driver's pool: after one
  such close, 7 and 8 mixed bulk writes of PyMongo on a healthy database reported success without their update, and three Node.js clients
  got 29 `MongoPoolClearedError` without a retry. An error is better than a lost write, so the close is removed for all drivers.
- **Rejected on paper.** Closing at the statement would also withhold a mapper's mark. A low `logicalSessionTimeoutMinutes` would discard
  the healthy sessions of all clients too.
- **Open.** A fix must move the claims off a partition without a majority.
- **Tests.** `test_new_session_objects_without_directory` is an expected failure. `test_mixed_bulk_write_beside_unavailable_sessions`
  guards against the failed attempt.
