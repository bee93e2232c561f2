# The Go driver reported success for a refused write

- **Found by** a model-run test of the [fix for older drivers](refused-retry-of-an-older-driver.md).
- **Symptom.** With Go 1.11.0, 1.17.10, 2.8.0 and 2.9.1, `InsertOne` returned no error and stored nothing after 133, 13 or 26.
  6d89d5c has this for 133; the other two codes got their label later. Versions 2.8.1 and 2.9.2 report the error.
- **Cause.** On `NoWritesPerformed` these drivers return the previous attempt's error, which is nil on a first attempt. The front
  sets the label on first attempts too, because it cannot always recognize a retry.
- **Fix.** `Failure::build_reply` omits the label for Go before 2.9.2, for every request. Like the drivers that ignore the label, it gets
  6 for a temporarily refused retryable write.
- **Test.** `report_a_refused_retry_as_unknown_to_a_driver_that_ignores_the_label`, and `tests/faults/go_drivers.py`.
- **Cost.** These versions get an unknown outcome for a refused first attempt too, and do not retry a retryable write after overload.
  A permanent refusal of a retry, such as 13, can hide an applied first attempt.
