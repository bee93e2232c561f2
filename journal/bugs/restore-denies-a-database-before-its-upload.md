# A restore reports that a database never existed while its shard is unavailable

- **Found by** a model-run promise check (`--extended --fault all --replicas 5 --seed 9102`), at a move out of a region that then lost power.
- **Symptom.** `restoreDatabase` failed with 26, "it never existed, has expired or was erased" or "was in a region whose archive does not have
  it", for a live database in an archived region. Its shard had become unavailable before uploading it. The manual has error 6 for that.
- **Cause.** For a time that the archive lacks, the front asks all shards to upload, and searches again. It ignored a failure of that
  request, so that an unrelated shard prevents no restore, and then reported the result of the second search as a fact.
- **Fix.** After such a failure, an absence is error 6, with the failure's message. A time that the archive has is restored as before.
  `undropDatabase` and `eraseDatabase` already failed in that case.
- **Test.** `test_restore_before_the_first_upload_of_an_unavailable_home`. Without the fix both triggers failed, and both controls passed.
- **Cost.** While any archived shard is unavailable, a restore of a name that really did not exist gets 6 too.
- **Not examined.** If every shard answers between a move's decision and the first use of its target, the error can still be 26. That
  interval is normally one round trip.
