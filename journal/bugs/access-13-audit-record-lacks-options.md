# The audit log omitted a restore's time and an archive's URL

**Found by.** A model-run test of access control.

**Symptom.** The record had `atTime: DateTime`, and no `url`.

**Cause.** The formatter had no case for dates, and `url` was not among the logged fields.

**Fix.** Both are logged. An invalid URL is logged as its type, because it may contain credentials.

**Test.** `test_audit_record_has_the_options_of_a_restore` and `test_audit_record_has_a_time_and_a_url_without_credentials`.

**Cost.** None.
