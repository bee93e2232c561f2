# After 65 catalog leaders, `eraseDatabase` spared the cluster's own former archives

**Found by.** A model-run test of the unreleased owners of logs.

**Symptom.** The key stayed, and the reply listed the archive as one that another cluster may have written.

**Cause.** An owner is a list of the catalog's nonces, of which the catalog retains 65. Only uploads and expiry renewed it, and a former
archive has neither.

**Fix.** Each region's first data shard renews the owners in the former archives when the nonces change. Rejected: retaining the oldest
history, because the catalog's recovery assumes that the retained ones have no gap.

**Test.** `tests/archive/test_former_archive_after_elections.py`.

**Cost.** One more key in each archiver's lookup, and one read and write per former log, region and catalog leader. An archive that is
unreachable for 65 leaders is still spared and listed.

**Second fix.** The first leader that finds an archive publishes its retained nonces as the entry `ArchiveOwner`, which never changes and survives a loss of the
catalog. Stores add them to every owner that they write or check, so erasure and expiry recognize a log after any outage. The test's
case `unreachable` shows it. It costs one entry of at most 65 nonces, from cluster version 5. `restore --archive` knows only the retained nonces, so the renewal stays.
Two clusters that were started from copies of the same disks now share their identity for ever, instead of for 65 leaders.
