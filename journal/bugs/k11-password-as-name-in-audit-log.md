# A password that was sent as a name or role was in the audit log

**Found by.** A model's review of the documented limits.

**Symptom.** `{createUser: "ada", roles: [PASSWORD]}` and `{dropUser: PASSWORD}` logged the password.

**Cause.** Every string of the expected shape was logged.

**Fix.** A role is logged only if it is one of the eight. A user's name is logged only if the user exists, the command may have taken
effect, or the sender lacked the right.

**Remains.** If `createUser` succeeds with a password as its name, that string is a user's name, which `usersInfo` lists too. The server
cannot tell it from any other name. In a command that is refused with 13 or has an unknown outcome, the name is what an audit needs, and the
front has no answer that shows whether it is one. A failed `createUser`, or a failed item of `createUsers`, also logs the name.

**Test.** `test_password_in_place_of_a_name_or_role_is_not_logged`.

**Cost.** A record no longer shows a misspelled user or role. After a crash, the record of the start names the user only for a creation.

`test_password_as_the_name_in_a_failed_command` shows the remaining case of error 13.
