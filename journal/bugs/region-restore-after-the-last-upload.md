# A region restore to a time after a shard's last upload omitted databases without an error

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A region created a database during an outage of its archive, and was lost. `restore --archive --at` a later time exited with 0, without it.
- **Cause.** Only the databases that the archive had were compared with their log's head. A shard without any, or without a head, was not noticed.
- **Fix.** The object `schemas` records the number of data shards. The restore fails unless that many open logs reach the time, or exist if no time is given.
  An archive of 0.4.0 needs one that reaches the time.
- **Rejected.** Requiring every open log to reach the time fails for ever after the loss of a shard or a cluster, whose logs stay open.
- **Test.** `test_region_restore_times.py`.
- **Cost.** A region that is lost within seconds of adding a shard is restored with exit code 1.
- **Second fix.** The logs of a successor at the same URL counted too, and one log sufficed in an archive of 0.4.0. Now each cluster's logs are compared with its own
  number of shards, and each new log has the object `started`. A cluster whose logs all end before the time counts as lost only if another one had started by
  then, and reaches it. Without a number of shards, every open log must reach the time.
- **Its cost.** One object per log. After the loss of a shard or a cluster under 0.4.0, a restore to a later time restores everything and exits with code 1.
  That ends for the times that a finalized cluster has uploaded.
- **Open.** Without `--at`, the logs of a lost shard or cluster can hide a shard that has never uploaded. A cluster that runs beside another one at the same URL
  counts as lost during an outage of all its uploads.
- **Review by a second model.** The open cases have no attempt or argument. Left to try: list the ids of the current logs in `schemas` and
  compare them per cluster also without `--at`, and report a cluster whose last upload follows another's start instead of counting it as lost.
- **Third fix, in the reader alone.** A cluster counts as lost only if another has started after its last upload. Without `--at`, each cluster without a successor is compared with its own
  number of shards. If it has more open logs than that, only those count that reach the start of its newest one. Listing the current logs in `schemas` changes a format, and was not tried.
  `test_concurrent_clusters.py` now passes; it waits for one more upload of the source, so that the two clusters always overlap. The case without `--at` has only unit tests, in `upload_progress.rs`.
- **Its cost.** After two clusters have overlapped at one URL and one has stopped, a restore to a later time restores everything and exits with code 1.
- **Still open.** If no replacement of the lost shards has uploaded, or the other cluster has first uploaded during the outage, the objects equal those of a sound archive.
  Without `--at`, the target's own shards are not counted beside another cluster's open logs, because it may just have started its archive.
