# A user without roles committed a transaction

- **Found by** the project's promise check, and explained by model-run tests of request histories, regions and drivers.
- **Symptom.** A commit that had timed out succeeded when it was repeated 20 s after the revocation. The retry of an
  applied commit got 13.
- **Cause.** A repeated commit skipped the check of the credential, as did a front's own resends. A revoked connection
  refused a commit without regard to earlier attempts.
- **Fix.** Every delivery checks the credential, and a call in flight is cancelled once it fails. After a revocation a
  repeated commit only asks for the outcome. If that is not allowed it gets 6. The refusal of a retryable write
  has `NoWritesPerformed`, so that a driver reports the first error.
- **Failed attempt.** A refused login had that label too. Model-run tests found that Node.js, Go and PyMongo then report an
  applied commit with it. A login does not say which request follows it, so it has no label, and the retry of an applied
  write or commit can fail with 18.
- **Test.** `crates/front/tests/front/outdated_requests.rs`.
- **Cost.** `withTransaction` repeats such a commit for up to 120 s before it reports the unknown outcome.
