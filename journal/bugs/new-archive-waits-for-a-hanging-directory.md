# A hanging directory still stopped the archive after it was replaced

- **Found by** a model-run test of the fixes of the archive.
- **Symptom.** After a change of the URL, the new archive got no first copies and no users. The shards stayed `initializing`, and `status --check` passed.
  After about 32 erasures per store, which also read the former archive, every restore timed out too.
- **Cause.** The uploaders of images and users waited for the job of the replaced log, which never ended. Such jobs also filled the pools.
- **Fix.** They forget the job of a replaced log, as the rounds do. Uploads, expiry, the check of a new URL and the erasures in a former archive have
  their URL as their owner in the pool, and each owner always gets one thread.
- **Test.** `test_new_archive_replaces_a_hanging_directory`, `test_restores_continue_after_erasures_in_a_hanging_former_directory`.
- **Cost.** While 32 jobs hang, each other owner has one thread, until the mount answers or the store restarts.
