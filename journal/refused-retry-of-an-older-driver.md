# Older drivers reported the refusal of a retry for an applied write

- **Found by:** a model-run test of the drivers.
- **Symptom:** the reply to an applied retryable write was lost and its retry was refused. The C driver 1.23.1, PHP 1.15.0
  and Go 1.8.4 gave the application 133 with `NoWritesPerformed`.
- **Cause:** the front relied on that label to make a driver report its first error. These drivers ignore it.
- **Fix:** for the C driver below 1.24, its bindings, and the Go driver below 1.11, `send_error_reply` turns a temporary
  refusal of a retryable write (91, 133, 261, 462, 11601, 14031) into 6. Only 91 keeps `RetryableWriteError`.
- **Test:** `report_a_refused_retry_as_unknown_to_a_driver_that_ignores_the_label` in crates/front/tests/front/outcomes.rs.
- **Cost:** these drivers get 6 for a refused first attempt too. The front cannot recognize a retry when another front
  had the first attempt and the refusal precedes the registration. The message names the original code.
- **Limits:** a permanent refusal, such as 13 after a revocation between the attempts, keeps its code. The drivers' source
  confirms both versions; [later Go drivers](refused-write-acknowledged-by-go.md) needed the rule too.
- **Other drivers:** a model-run test of this fix reproduced the bug with Node.js 4.10 and PyMongo 4.3, and found it in the source of
  Java before 4.8 and Rust before 2.7. The rule covers them too.
