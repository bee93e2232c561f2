# The audit log missed users and refusals

**Found.** Model-run tests of the regions, of earlier leads and of the operator's procedures. Of 10,000 users of one
`createUsers`, 1,405 were in no log. Padding or repeated fields hid a granted role. A command that was refused for its
size or read concern left no record.

**Cause.** Arguments were cut at 1 MiB, and only refusals by a command's own handler were logged.

**Fix.** A bulk command takes as many records as it needs, with the indexes of its failed items. Repeated fields are
refused. The dispatcher logs every refusal, also of a command that it cannot parse.

**Tests.** `tests/test_audit_log.py`.

**Cost.** A large bulk command writes one record per 16 KiB. Arguments are formatted twice.
