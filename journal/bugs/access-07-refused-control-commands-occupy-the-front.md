# Refused control commands occupied a front's thread

**Found by.** A model-run test of access control.

**Symptom.** Beside a reader's refused `createDatabases` of 150,000 names, another user's `find` took up to 5.7 s.

**Cause.** The thread formatted all arguments for the audit log, and built an item per name, before it counted or authorized them.

**Fix.** The items are counted first. The audit record is truncated like a rejection's until the command has started.

**Test.** `test_refused_commands_of_a_reader_do_not_delay_others` and `test_refused_commands_with_long_options_do_not_delay_others` in
`tests/load/test_tenant_commands.py`. With the fix, the `find` of the first took at most 0.05 s.

**Cost.** The record of a read other than `usersInfo`, or of a bulk command whose items the front all refuses, ends after 16 KiB (1 MiB for `root`).
Control commands still bypass admission, so a bulk command of 10,000 refused items costs the thread what it did.
