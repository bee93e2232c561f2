# `restoreDatabase` timed out together with another region's hanging archive

- **Found by** a failure of `test_commands_stop_waiting_for_the_hanging_archive_of_another_region` in one of two runs.
- **Symptom.** Error 6, "the shard did not respond", for a time that the region's own archive had.
- **Cause.** The front asks a random shard, and each store has its own circuit breaker. A store's first request to a hanging S3 server takes 30 s, which was
  also the front's timeout, so the two raced. With two hanging archives the front always timed out.
- **Fix.** The search gets 30 s per archive. A status request precedes it, so an unavailable shard still fails it after 30 s.
- **Rejected.** Asking the database's home shard, whose breaker the test had opened: that shard may be the lost one, and its breaker may be closed too.
- **Test.** `test_restore_outlasts_the_timeouts_at_the_archives_of_other_regions`.
- **Cost.** One more call to the shard per restore in a cluster with several archives.
