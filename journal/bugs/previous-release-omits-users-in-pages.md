# The command line of 0.4.0 restored no users from an archive with pages, without an error

- **Found by** a model-run test of the fixes of the archive.
- **Symptom.** `restore --archive --with-users` printed `users: 0` and exited with 0.
- **Cause.** The unreleased pages of users left an empty list in the object `catalog`, the only one that 0.4.0 reads.
- **Fix.** That list has one user whose role's pattern is invalid, and is the explanation. The cluster rejects it and quotes it, after the databases are restored.
- **Rejected.** An object that 0.4.0 cannot decode, which would also fail its restore of the databases. An invalid user name, whose error does not quote it.
- **Test.** `test_previous_release_reports_users_in_pages`.
- **Cost.** The message starts with "invalid database name".
