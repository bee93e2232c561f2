# `compact` left a value in a stored schema error

- **Found by:** A model-run test of regions and schemas.
- **Symptom:** A malformed location had failed a `2dsphere` index. After its deletion and `compact` it stayed in three files and in
  `describeDatabase`.
- **Cause:** The redaction knew only the message of a duplicate key.
- **Fix:** A purge keeps only the messages that are known to quote no document. The row has no error code, so this also covers the rows of
  0.4.0.
- **Test:** `test_erasure_after_failed_geospatial_adoption`.
- **Cost:** After a purge, `schemaError` lacks the reason until the next attempt.
