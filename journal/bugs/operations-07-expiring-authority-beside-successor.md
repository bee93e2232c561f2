# `status --check` overlooked an expiring authority beside its successor

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Appending the new authority to `ca_file` ended the warning, although the old one had signed every certificate.
- **Cause:** The issuer was selected by its subject, which all generated authorities share.
- **Fix:** The issuer is an authority that verifies the chain by itself.
- **Test:** `test_expiring_authority_beside_its_successor`.
- **Cost:** Up to two signature checks per authority at each load.
