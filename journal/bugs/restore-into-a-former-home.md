# `restoreDatabase` chose a former home while the archive of the latest one was unavailable

- **Found by** a model-run test of the fixes of the archive.
- **Symptom.** A database moved to `eu-west` and was dropped. During an outage of that archive, a restore to a time before the move created it in `us-east`.
- **Cause.** The latest home was the region of the newest stream that could be read.
- **Fix.** If an archive is unreadable, the command fails with 6 unless it has `region` or the database exists.
- **Test.** `test_restore_selects_the_latest_home_or_fails`.
- **Cost.** That also holds if the unreadable archive has never had the name. A front of 0.4.0 reports it as an unknown region.
