# A write that is not retryable failed with 91 at a stopping front

- **Found by** a model-run test of a rolling restart.
- **Symptom.** `updateMany` failed although another front served.
- **Cause.** The refusal had only `NoWritesPerformed`. Drivers resend such a write only with the labels of an overload.
- **Fix.** It has those labels, as the refusal of a control command does. The front has not run the write, so a resend is safe.
- **Test.** `test_non_retryable_write_at_stopping_front`.
- **Cost.** None is known.
- **Open.** A driver without backpressure still reports 91.
