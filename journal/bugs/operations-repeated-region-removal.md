# A repeated `remove-region` removed a user's `autoCreateRegion`

**Found by.** A model-run test of the operator's tools.

**Symptom.** A user was created between a failed removal and its repetition. The removal succeeded, and the user's first write failed with 133.

**Cause.** The catalog scans for uses of a draining region once, because none can be added. That held for databases, but not for users.

**Fix.** A draining region cannot become a user's `autoCreateRegion`.

**Test.** `test_repeated_removal_of_auto_create_region`.

**Cost.** Such a command fails with 20. The user could not have created a database.
