# A password that was sent as a name or role was in the audit log

**Found by.** A model's review of the documented limits.

**Symptom.** `{createUser: "ada", roles: [PASSWORD]}` and `{dropUser: PASSWORD}` logged the password.

**Cause.** Every string of the expected shape was logged.

**Fix.** A role is logged only if it is one of the eight. A user's name is logged only if the user exists or the command may have taken
effect. A command that is refused with 13 starts no lookup, so there the user must be in the front's cache.

**Remains.** If `createUser` succeeds with a password as its name, that string is a user's name, which `usersInfo` lists too. The server
cannot tell it from any other name. A command with an unknown outcome may have changed that user, so a record without the name would hide
a change, and the front has no answer that shows whether it is one. A failed `createUser`, or a failed item of `createUsers`, also logs the name.

**Test.** `test_password_in_place_of_a_name_or_role_is_not_logged`, and `tests/security/test_password_as_name.py`, whose case of an unknown
outcome is an expected failure.

**Cost.** A record no longer shows a misspelled user or role, nor the uncached user that a refused command has named. After a crash, the record of the start names the user only for a creation.
