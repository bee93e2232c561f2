# A staged name overflowed the recovery token

- **Found by** a model-run follow-up of suspected bugs.
- **Symptom.** A transaction on a long staged name in an aged cluster made the front panic.
- **Cause.** The buffer was sized for names of 63 bytes.
- **Fix.** It grows.
- **Test.** `encode_the_longest_staged_name`.
- **Cost.** None.
