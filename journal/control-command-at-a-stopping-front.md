# A control command failed with 91 during a rolling restart of the fronts

- **Found by** a model-run test of the operator's procedures.
- **Symptom.** A control command that reached a stopping front failed with `ShutdownInProgress`, although another front served
  and the manual said that drivers retry it.
- **Cause.** Drivers retry error 91 for reads and retryable writes. A command that is sent with `runCommand` is neither. By the source of
  PyMongo 4.21 and the Node.js driver 7.10, they retry it only with `SystemOverloadedError` and `RetryableError`.
- **Fix.** The refusal of a control command has those labels. The code stays 91, so the driver also stops selecting that front.
  The client of the command line switches to the next front too.
- **Remains.** A driver without backpressure reports the error. So does every driver for a write that is not retryable, such as `updateMany`.
  In both cases nothing was written.
- **Tests.** `tests/test_stopping_front.py`, and `resend_a_control_command_to_another_front_after_a_shutdown`.
