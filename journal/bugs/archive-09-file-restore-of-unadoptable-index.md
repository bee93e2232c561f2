# A file restore failed if the database could not adopt a text or geospatial index

**Found by.** A model-run test of the backup tools.

**Symptom.** The restore failed with 16755, 16804, 17261, 17262 or 201, instead of restoring with a warning.

**Cause.** The fallback to the backup's own indexes depended on a list of error codes.

**Fix.** It follows any write error. The list is gone.

**Test.** `test_restore_a_file_of_a_database_that_cannot_adopt_an_index`.

**Cost.** None.
