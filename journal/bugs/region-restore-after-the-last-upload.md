# A region restore to a time after a shard's last upload omitted databases without an error

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A region created a database during an outage of its archive, and was lost. `restore --archive --at` a later time exited with 0, without it.
- **Cause.** Only the databases that the archive had were compared with their log's head. A shard without any, or without a head, was not noticed.
- **Fix.** The object `schemas` records the number of data shards. The restore fails unless that many open logs reach the time, or exist if no time is given.
  An archive of 0.4.0 needs one that reaches the time.
- **Rejected.** Requiring every open log to reach the time fails for ever after the loss of a shard or a cluster, whose logs stay open.
- **Test.** `test_region_restore_times.py`.
- **Cost.** A region that is lost within seconds of adding a shard is restored with exit code 1.
- **Open.** The logs of a successor cluster at the same URL count too, and so do those of a lost shard if no time is given, so they can hide a shard that was behind.
