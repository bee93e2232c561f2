# The command line did not leave a cut-off front

**Found by.** A model-run test of the operator's tools.

**Symptom.** `backup`, `restore` and `status --check` failed with 133, although the other front of the connection string served.

**Cause.** The client left a host only after a network error. A cut-off front completes a login, and its 133 looks like that of an unreachable region.

**Fix.** With several hosts, the client sends `connectionStatus`, which fails only on a front without a revocation proof, after each login and each 133. Such a
host is tried last for 60 s, and a command outside a transaction goes to the next one.

**Test.** `test_backup_and_restore_beside_failed_front`.

**Cost.** One round trip per connection. A cut that begins during a command needed [a second fix](front-cut-off-during-a-backup.md).
