# Region restores omitted a database, or kept a stale copy, without a message

**Found by.** A model-run test of the backup tools.

**Symptom.** With exit status 0: (a) the target region's restore skipped the stale copy from the source's archive; (b) no restore had a
database that had moved into a failing archive; (c) an automatically created database was skipped; (d) an `--at` beyond the retention
omitted the expired databases.

**Cause.** Any existing name counted as restored, a move was reported only for 10 s, and the reader assumed that nothing had expired.

**Fix.** A restored database stores the id, epoch and cutoff of its source as a row, which follows its moves; a field of the shard's record
would not. A name is skipped only if it is readable, and is the archived database or a restore with the same commits. A move or a switch is
reported at any age, unless another region's archive or the cluster has the successor. Expiry records the latest end that it deletes.
Deriving that time from the retention was rejected, because the retention can change.

**Test.** `tests/archive/test_restored_identity.py`, `test_region_resumption.py`.

**Cost.** One read per skipped database, and one listing per other region for a database that has left. A resumed restore from a running
cluster reports the databases that have changed since. An archive of 0.4.0 has no record of its expiry.
