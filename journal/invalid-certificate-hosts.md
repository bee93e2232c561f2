# `generate-certificate` accepted hosts that no client can match

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With a space after a comma, a port or an empty value in `--hosts`, the command exited with 0, and TLS handshakes failed.
- **Cause.** Every value that is no IP address was written as a DNS name.
- **Fix.** Each value must be an IP address, or a DNS name with an optional `*.`. Otherwise the command exits with 2 and writes nothing.
- **Test.** `tests/test_destructive_input.py`, `operator_inputs.certificate_hosts_with_space`.
- **Cost.** A script that passes such a value now fails.
