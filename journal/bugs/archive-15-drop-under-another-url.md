# A region restore revived a database that was dropped under another URL

**Found by.** A model-run test of the backup tools.

**Symptom.** After the URL had changed from A to B and back, `restore --archive A` restored a database that was dropped meanwhile.

**Cause.** The `closed` markers of A's logs were written to B.

**Fix.** The shard stores each former log with its URL, and writes its marker when it returns there.

**Test.** `test_region_restore_omits_a_database_dropped_under_another_url`.

**Cost.** One row per shard, which 0.4.0 ignores. A log that 0.4.0 left at another URL stays unmarked.
