# A cluster deleted another cluster's backup at the same URL

**Found by.** A model-run test of the unreleased fixes for removed regions and former archives.

**Symptom.** With one URL and master key, the expiry of a removed region deleted the logs of an earlier cluster and of a successor.
`eraseDatabase` in a former archive destroyed the key of a successor's live database.

**Cause.** Logs had no owner.

**Fix.** From cluster version 5 on, each log has the object `owner`, with the random nonces of the catalog's histories. Both operations
change only logs whose owner shares a nonce with the cluster. The reply lists a former archive in which another log has a key of the name.
Rejected: `cluster_id`, which a rebuilt cluster usually keeps, and comparing times, which proves nothing about an earlier cluster.

**The configured archive** had the same bugs since 0.4.0, and `restoreDatabase` returned the other cluster's database of the name if that was
younger. Erasure and expiry now spare a log that names another owner, and the erasure then fails with 20, because the spared key may be that of
the same data in a lost cluster. A restore counts the other cluster's databases only before the first own one.

Nothing in an archive tells a lost cluster from one that is paused or cut off, or from the live source of a test restore. So we rejected an
automatic takeover, by a silent head or by `restore --archive`, and the operator states it with `takeOver`. Each expiry pass renews the nonces in
all owned logs. After 65 catalog leaders without such a pass, a closed log counts as foreign until a takeover. A damaged `owner` counts as foreign too, and fails the expiry.

**Logs of 0.4.0** have no owner, and all counted as the cluster's own. But after the finalization, an own open log is a current one or that of a lost
shard. So an erasure now spares the other open ones, and fails with 20 until a takeover. Expiry spares them while they upload, and for the retention or an hour afterwards
(`test_erasure_keeps_the_key_of_release_0_4_0`, `test_expiry_keeps_the_dropped_database_of_release_0_4_0`). After the loss of a shard under 0.4.0, erasing its names needs the takeover.

**Remains.** A closed log without an owner has the same objects whichever cluster wrote it, and sparing it would fail erasures and stop expiry after
an ordinary upgrade. The code of 0.4.0 cannot change (`test_release_0_4_0_keeps_the_key_of_another_cluster`).

**Test.** `tests/archive/test_shared_archive_url.py` and `test_archive_owners.py`.

**Cost.** One small upload per log, and again for each new leader of the shard or the catalog. Logs that ended before `upgrade finalize`
have no owner, so they stay in a removed region and in a former archive. `erasedKeyCount` omits the keys of a listed archive. A restore and `describeDatabase` read one more object per log. Expiry waits for the
directory's first response in a term. After a disaster recovery at the old URL, erasures of the old names need the takeover.

**Before the finalization.** A second model's review found that the new binary still erased in every log. It now spares the logs that name another owner, and
fails with 20 if one has a key of the name (`test_erasure_before_the_finalization_keeps_the_key_of_another_cluster`). Its own logs have no owner yet, so it
erases in all logs without one, also in those of another unfinalized cluster. The takeover that ends the refusal needs the finalization.
