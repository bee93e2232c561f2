# A paused front resent a write without a revocation proof

- **Found by** a model-run check of the catalog's fixes.
- **Symptom.** A front that resumed after more than 10 s delivered a pending write, although it could not know whether
  its user still existed.
- **Cause.** Requests wait briefly for a missing proof, and meanwhile the router resent calls without any check.
- **Fix.** The router asks the front before each resend, and skips calls that have expired.
- **Test.** `never_resend_a_write_before_an_expired_proof_is_renewed`.
- **Cost.** A resend waits for the next proof.
