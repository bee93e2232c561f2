# A failed login reported an applied write as not written

- **Found by** a model-run test of the drivers.
- **Symptom.** The retry of an applied commit or write logged in at a cut-off front, and the application got 133.
- **Cause.** A driver reports a login's error as that of the request.
- **Fix.** The login fails with 6 and `RetryableWriteError`.
- **Test.** `crates/front/tests/front/outdated_requests.rs`.
- **Cost.** A first attempt gets that unknown outcome too.
