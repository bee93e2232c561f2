# `restore --schema` dropped a collection's change stream options

**Found by.** A model-run test of the backup tools.

**Symptom.** If the schema declared a validator, the collection lost `changeStreamRetentionSeconds` and its images.

**Cause.** `attach_schema` kept only the collation.

**Fix.** It removes only the three validation options.

**Test.** `test_restore_with_a_schema_keeps_the_change_stream_options`.

**Cost.** None.
