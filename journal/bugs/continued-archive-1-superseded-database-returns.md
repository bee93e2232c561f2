# A lost copy never expired, and returned after its name's drop had expired

**Found by.** A model-run test of `--take-over`.

**Symptom.** A cluster restored a database of a lost cluster, took the archive over, and dropped the database. After the retention its
data was still there, and `restore --archive` returned it. The same held after the loss of a region's disks.

**Cause.** A lost log records no ends. Only the later stream showed that the name had passed on, and expiry deleted that one.

**Fix.** Expiry also deletes the open streams of stopped logs that precede an expired stream in the order of restores, and their keys first.
Rejected: closing the logs at the takeover, which would expire the only copy of a database that nobody has restored yet.

**Test.** `tests/archive/test_successor_clusters.py::test_dropped_database_expires_after_a_takeover`.

**Cost.** The keys of a name are read once if it has both kinds of stream. A lost log without an owner keeps its streams until a takeover.
