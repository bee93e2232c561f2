# One user's jobs stopped other users' large writes and control commands

**Found by.** A model-run test of access control.

**Symptom.** Beside expensive `listDatabases` filters, or after bulk creations of users, a write of 2 MB got no reply within 20 s.

**Cause.** No job of a front had an owner, so the query pool was one queue. Password and schema jobs were never cancelled.

**Fix.** `await_request_job` makes the user the owner, and serves passwords and schemas too. A request owns any number of jobs. Those of a control
command also end at a disconnect or a revocation. The parsing of large messages remains one owner, which gets a thread of its own.

**Test.** `test_listing_filters_of_a_reader_do_not_stop_others` and `test_bulk_creation_does_not_stop_others` in
`tests/load/test_tenant_commands.py`; `give_password_jobs_to_their_user_and_cancel_them_with_the_client` in the front's tests.

**Cost.** None measured. One user's own jobs still run in their order of arrival.
