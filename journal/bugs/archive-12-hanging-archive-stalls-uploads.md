# One region's hanging archive stalled the uploads of the others

**Found by.** A model-run test of the backup tools.

**Symptom.** While one S3 server was paused, a region with another archive uploaded only every 30 s, and its `restoreDatabase` took 30 s.

**Cause.** Each `describeDatabase` reads every archive, and one owner could take all 32 threads of the pool that also ran the uploads. All
directories also shared 32 file threads, so a hanging mount had the same effect.

**Fix.** Uploads have their own pool, and each directory its own file threads. In the other pool, descriptions, other requests and the reads of restores
are separate owners, each of which always gets a thread. That left every restore waiting 30 s for the other archive, so a timeout at an S3
server now fails the store's later calls to it at once, until one of its probes is answered. Rejected: a short timeout for the other regions'
archives, with which a slow one would hide a name's latest home.

**Test.** The three tests of a hanging archive in `tests/archive/test_outages.py`.

**Cost.** Up to 35 more threads per store, and 32 per directory. During an outage, one probe a second per store. Commands still wait during the
first 30 s after a store's first request to each hanging archive, and without a limit for a hanging directory.
