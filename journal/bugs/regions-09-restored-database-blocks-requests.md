# A restored database blocked requests for a whole adoption

- **Found by:** A model-run test of regions and schemas.
- **Symptom:** After the restore of a database with a `schemaError`, a read waited 5 s for the next version.
- **Cause:** The copy has version 0, whose adoption requests await without a limit.
- **Fix:** They do so only until an attempt has failed for another reason than a full disk. That attempt has stored the validators.
- **Test:** `test_adoption_wait_after_restoring_a_failed_version`.
- **Cost:** None.
