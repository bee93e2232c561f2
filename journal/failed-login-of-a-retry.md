# A failed login reported an applied write as not written

- **Found by** a model-run test of the drivers.
- **Symptom.** The retry of an applied commit or write logged in at a cut-off front, and the application got 133.
- **Cause.** A driver reports a login's error as that of the request.
- **Fix.** The login fails with 6 and `RetryableWriteError`.
- **Test.** `crates/front/tests/front/outdated_requests.rs`.
- **Cost.** A first attempt gets that unknown outcome too.
- **Open.** After a password change, the retry's login gets 18. A login does not say that a retry follows, and a wrong password must
  get 18. `retry_logins.write_retry_after_password_change` is an expected failure.
