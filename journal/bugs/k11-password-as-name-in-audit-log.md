# A password that was sent as a name or role was in the audit log

**Found by.** A model's review of the documented limits.

**Symptom.** `{createUser: "ada", roles: [PASSWORD]}` and `{dropUser: PASSWORD}` logged the password.

**Cause.** Every string of the expected shape was logged.

**Fix.** A role is logged only if it is one of the eight. A user's name is logged only if the user exists or the command may have taken
effect. A command that is refused with 13 starts no lookup, so there the user must be in the front's cache.

**Second fix: an unknown outcome.** Such a command may have changed the user, so its record had the name. Now the catalog's leader logs each
existing user that it updates or drops, and the front logs the name only if it has that user cached. A lookup before the command was
rejected: a directory can lack a new user, which would hide a change, and a query of the catalog would delay every revocation.

**Remains: a creation.** `{createUser: X, pwd: Y}` has the same bytes whether X is a name or a misplaced password. In the first case the record must name
the new user, and `usersInfo` lists it in both. `command started` precedes the outcome, so a failed creation logs the name too.

**Test.** `test_password_in_place_of_a_name_or_role_is_not_logged`, and `tests/security/test_password_as_name.py`.

**Cost.** A record no longer shows a misspelled user or role, nor the uncached user that a refused command has named. After a crash, the record of the start names the user only for a creation.
The name in a command with an unknown outcome may be only in the catalog's log, which refuses no command when it is full.
