# A region restore could not create users with many roles

- **Found by** a model-run test of the operator's tools.
- **Symptom.** `restore --archive --with-users` retried a reset connection for 2 minutes and exited with 3, at every repetition, for 600 users with 1,000 roles.
- **Cause.** It sent 1,000 users in one `createUsers`, which can exceed the 48 MB of a message.
- **Fix.** A command has about 256 KiB, as in a restore from a file. The failure of a user also no longer counts as that of a database, which had removed `autoCreateRegion` from all later batches.
- **Test.** `test_region_restore_creates_users_with_many_roles`.
- **Cost.** None known.
