# A failing upload of the users or the schemas was not reported

- **Found by** a model-run test of the fixes of the archive.
- **Symptom.** Every shard was `healthy` and `status --check` passed, while the archive kept outdated users.
- **Cause.** The job's error only caused a repetition.
- **Fix.** The shard is `failing` with that error until the next upload of that copy succeeds.
- **Test.** `test_status_reports_a_failing_upload_of_the_catalog`.
- **Cost.** After an outage that has interrupted a listing, the state lasts until the next one, which waits 1 ms per listed user.
