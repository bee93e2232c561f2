# The Ruby and Perl drivers reported a refusal for an applied write

- **Found by** a model-run test of the drivers.
- **Symptom.** The reply to an applied retryable write was lost and its retries were refused. The application got 462 with
  Ruby 2.24 and 2.26, 91 with Ruby 2.17 and 2.18, and 91 or 133 with Perl 2.2.2.
- **Cause.** The [rule for older drivers](refused-retry-of-an-older-driver.md) did not list them. Perl and Ruby before 2.19
  ignore `NoWritesPerformed`, and Ruby from 2.24 discards the first error when it retries during an overload.
- **Fix.** The rule covers every version of both, so a temporary refusal of a retryable write becomes 6.
- **Test.** `report_a_refused_retry_as_unknown_to_a_driver_that_ignores_the_label`.
- **Cost.** Both get 6 for a refused first attempt too, and Ruby from 2.24 no longer retries a shed retryable write.
