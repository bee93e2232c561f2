# A cluster deleted another cluster's backup at the same URL

**Found by.** A model-run test of the unreleased fixes for removed regions and former archives.

**Symptom.** With one URL and master key, the expiry of a removed region deleted the logs of an earlier cluster and of a successor.
`eraseDatabase` in a former archive destroyed the key of a successor's live database.

**Cause.** Logs had no owner.

**Fix.** From cluster version 5 on, each log has the object `owner`, with the random nonces of the catalog's histories. Both operations
change only logs whose owner shares a nonce with the cluster. The reply lists a former archive in which another log has a key of the name.
Rejected: `cluster_id`, which a rebuilt cluster usually keeps, and comparing times, which proves nothing about an earlier cluster.

**Remains.** As in 0.4.0, the erasure in a configured archive and the expiry in a live region ignore the owner.

**Test.** `tests/archive/test_shared_archive_url.py`.

**Cost.** One small upload per log, and again for each new leader of the shard or the catalog. Logs that ended before `upgrade finalize`
have no owner, so they stay in a removed region and in a former archive. The catalog retains 65 histories, so after that many leaders a
former archive is listed and not erased. `erasedKeyCount` omits the keys of a listed archive.
