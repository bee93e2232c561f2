# `bypassDocumentValidation` prevented automatic creation

- **Found by** a model-run test of regions.
- **Symptom.** A first insert with that option got 26 despite `autoCreateRegion`.
- **Cause.** The front inferred from the required role whether a command adds data.
- **Fix.** It uses the command's name.
- **Test.** `tests/test_session_identity.py`.
- **Cost.** None.
