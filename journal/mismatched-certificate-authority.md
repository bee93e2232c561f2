# `generate-certificate` wrote a certificate that `ca.pem` does not verify

- **Found by** a model-run test of the operator's tools.
- **Symptom.** If `ca.pem` did not belong to `ca-key.pem`, or had another subject, the command exited with 0 and replaced a node's
  files by unusable ones.
- **Cause.** It signed with the key and a fixed issuer name, and never read `ca.pem`.
- **Fix.** The new certificate is verified against `ca.pem` before any file is replaced. On failure the command exits with 1.
- **Test.** `tests/test_destructive_input.py`, `operator_inputs.certificate_with_mismatched_authority`.
- **Cost.** None. A `ca.pem` with several authorities still works.
