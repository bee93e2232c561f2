# A stopping front lost the audit record of a command

**Found by.** A model-run test of access control.

**Symptom.** `dropDatabase` exceeded `maxTimeMS`, the front stopped, and the database was dropped without a record.

**Cause.** The only record was written with the outcome.

**Fix.** A command that can change anything logs `command started` before it is sent, which also covers a crash. A stopping front logs the
outcome `unknown` for each command that it leaves.

**Test.** `test_graceful_stop_loses_no_audit_record` and `test_killed_front_has_logged_the_start_of_a_command`.

**Cost.** Such a command logs its arguments twice.
