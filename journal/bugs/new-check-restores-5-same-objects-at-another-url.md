# A dropped database returned after its archive had got another URL

**Found by.** A model-run review of the fixes of restores.

**Symptom.** After a change to another URL of the same directory, a dropped database never expired, and a region restore revived it.

**Cause.** A former log's `closed` marker was written only under an equal URL string.

**Fix.** Every new log writes the markers of all former logs. A former log is forgotten only at its own URL, as before.

**Test.** `test_dropped_database_expires_after_a_change_of_the_url`.

**Cost.** One small object per former log in each later archive.
